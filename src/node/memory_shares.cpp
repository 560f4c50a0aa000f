#include "node/memory_shares.hpp"

#include <algorithm>
#include <numeric>

namespace tarn::node {
namespace {

// A save fills the node's queues sooner than its workers could give way.
constexpr std::uint64_t kLeastNodeBytes = std::uint64_t{48} << 20;
// With less, a worker would hardly get on.
constexpr std::uint64_t kLeastShareBytes = std::uint64_t{8} << 20;
constexpr std::uint64_t kRoomToGrowBytes = std::uint64_t{32} << 20;
constexpr int kLooksToHoard = 8;
constexpr std::uint64_t kLeastGivenBytes = std::uint64_t{1} << 20;

std::uint64_t least_share(std::uint64_t total) {
  return std::min(kLeastShareBytes, total - total / 2);
}

}  // namespace

void MemoryUse::look(std::uint64_t resident_now) {
  resident = resident_now;
  if (least_above != 0 && resident > allowance && resident + kLeastGivenBytes > least_above) {
    ++looks_without_giving;
    return;
  }
  least_above = resident > allowance ? resident : 0;
  looks_without_giving = 0;
}

bool MemoryUse::hoards() const { return looks_without_giving >= kLooksToHoard; }

std::uint64_t MemoryUse::wanted() const { return 2 * resident + kRoomToGrowBytes; }

std::uint64_t memory_for_workers(std::uint64_t total, std::uint64_t node_bytes) {
  return total - std::min(std::max(node_bytes, kLeastNodeBytes), total / 2);
}

bool is_worth_turns(std::uint64_t room) { return room / 2 > 2 * kLeastShareBytes; }

std::vector<std::uint64_t> memory_shares(std::uint64_t total, std::uint64_t node_bytes,
                                         const std::vector<MemoryUse>& workers) {
  // A new one of a higher class would otherwise make all others spill until its first look.
  const auto wanted = [&](std::size_t k) {
    return workers[k].resident == 0 ? total / 2 : workers[k].wanted();
  };
  std::vector<std::size_t> order(workers.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(
      order, {}, [&](std::size_t k) { return static_cast<double>(wanted(k)) / workers[k].weight; });
  // Of each worker in that order, and all after it.
  std::vector<double> weights(order.size() + 1);
  for (std::size_t k = order.size(); k-- > 0;)
    weights[k] = weights[k + 1] + workers[order[k]].weight;

  std::uint64_t left = memory_for_workers(total, node_bytes);
  const auto part_of_left = [&](std::size_t k, double among) {
    return static_cast<std::uint64_t>(static_cast<double>(left) * workers[k].weight / among);
  };
  std::vector<std::uint64_t> shares(workers.size());
  for (std::size_t k = 0; k < order.size(); ++k) {
    shares[order[k]] = std::min({wanted(order[k]), part_of_left(order[k], weights[k]), left});
    left -= shares[order[k]];
  }
  for (std::size_t k = 0; k < shares.size(); ++k)
    shares[k] = std::max(shares[k] + part_of_left(k, weights.front()), least_share(total));
  return shares;
}

std::vector<std::uint64_t> memory_allowances(std::uint64_t total, std::uint64_t node_bytes,
                                             const std::vector<MemoryUse>& workers) {
  std::vector<std::uint64_t> shares = memory_shares(total, node_bytes, workers);
  // What a worker took beyond its allowance is not its own, or that would creep up at each look.
  const auto unused = [&](std::size_t k) -> std::uint64_t {
    const MemoryUse& use = workers[k];
    if (use.resident >= shares[k]) return 0;
    const std::uint64_t own =
        use.allowance == 0 ? use.resident : std::min(use.resident, use.allowance);
    return shares[k] - std::max(own, least_share(total));
  };
  double owed = 0;
  double all_unused = 0;
  std::uint64_t growing = 0;
  for (std::size_t k = 0; k < workers.size(); ++k) {
    if (!workers[k].hoards() && workers[k].resident > shares[k])
      owed += static_cast<double>(workers[k].resident - shares[k]);
    all_unused += static_cast<double>(unused(k));
    growing += unused(k) > 0 ? 1 : 0;
  }
  // Each overshoots by about the least share before it has measured itself. There is room for one.
  if (growing > 1) owed += std::min(owed, static_cast<double>((growing - 1) * least_share(total)));
  const double part = owed < all_unused ? owed / all_unused : 1;
  for (std::size_t k = 0; k < workers.size(); ++k)
    shares[k] -= static_cast<std::uint64_t>(part * static_cast<double>(unused(k)));
  return shares;
}

}  // namespace tarn::node
