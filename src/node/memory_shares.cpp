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

}  // namespace

std::vector<std::uint64_t> memory_shares(std::uint64_t total, std::uint64_t node_bytes,
                                         const std::vector<MemoryUse>& workers) {
  // A worker that is short stays well below its allowance, so it is taken to want twice what it
  // has.
  const auto wanted = [&](std::size_t k) {
    return workers[k].resident == 0 ? total : 2 * workers[k].resident + kRoomToGrowBytes;
  };
  std::vector<std::size_t> order(workers.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, wanted);

  std::uint64_t left = total - std::min(std::max(node_bytes, kLeastNodeBytes), total / 2);
  std::vector<std::uint64_t> shares(workers.size());
  for (std::size_t k = 0; k < order.size(); ++k) {
    shares[order[k]] = std::min(wanted(order[k]), left / (order.size() - k));
    left -= shares[order[k]];
  }
  for (std::uint64_t& share : shares)
    share = std::max(share + left / shares.size(), std::min(kLeastShareBytes, total - total / 2));
  return shares;
}

}  // namespace tarn::node
