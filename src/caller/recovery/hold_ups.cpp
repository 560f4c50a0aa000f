#include "caller/recovery/hold_ups.hpp"

#include <algorithm>
#include <utility>

namespace tarn::recovery {
namespace {

constexpr int kLooksInWait = 32;
constexpr Duration kLongestBetweenLooks = std::chrono::seconds(1);
// A node's next spell starts a new account.
constexpr Duration kSpellEndsAfter = 5 * kLongestBetweenLooks;

// Follows calls through one relay, and through any workers that are themselves at a stand.
std::optional<NodeId> doubted_behind(NodeId node, const Look& look) {
  for (std::size_t steps = 0; steps < look.stances.size(); ++steps) {
    const auto found = look.stances.find(node);
    if (found == look.stances.end() || !found->second) break;
    const Stance& stance = *found->second;
    if ((stance.running > 0 && steps != 1) || !stance.awaited) break;
    node = *stance.awaited;
    if (look.doubted.contains(node)) return node;
  }
  return std::nullopt;
}

}  // namespace

// Another node would have to compute as much, so that time is no loss.
double HoldUps::Account::take_computing_share(const Stance& stance, Time now) {
  const auto before = std::exchange(processor_ns, std::pair(now, stance.processor_ns));
  if (!before || now <= before->first) return 1;
  const auto could_have = (now - before->first).count() * std::max(stance.running, 1U);
  return std::clamp(
      static_cast<double>(stance.processor_ns - before->second) / static_cast<double>(could_have),
      0.0, 1.0);
}

Duration HoldUps::Account::waited() const {
  Duration most{};
  for (const auto& [node, time] : occupied) most = std::max(most, time);
  return unfinished - most;
}

std::optional<HoldUp> HoldUps::note(const Look& look, Duration spent, Duration least) {
  std::erase_if(accounts_,
                [&](const auto& entry) { return look.at - entry.second.seen > kSpellEndsAfter; });
  std::map<NodeId, std::size_t> waiters;
  std::set<NodeId> occupied;
  for (const auto& [node, stance] : look.stances) {
    if (look.doubted.contains(node) || (stance && !stance->has_work)) continue;
    const std::optional<NodeId> awaited = doubted_behind(node, look);
    awaited ? void(++waiters[*awaited]) : void(occupied.insert(node));
  }

  std::vector<HoldUp> holding;
  for (const auto& [node, stance] : look.stances) {
    if (!look.doubted.contains(node)) continue;
    Account& account = accounts_[node];
    account.seen = look.at;
    const double computing = stance ? account.take_computing_share(*stance, look.at) : 0;
    if (stance && !stance->has_work && !look.owing.contains(node) && waiters[node] == 0) continue;
    account.unfinished += look.span;
    account.occupied[node] += std::chrono::duration_cast<Duration>(computing * look.span);
    for (const NodeId other : occupied) account.occupied[other] += look.span;
    holding.push_back({node, account.waited()});
  }
  if (holding.empty()) return std::nullopt;
  const Duration waited = std::ranges::max(holding, {}, &HoldUp::waited).waited;
  if (waited < std::max({spent - waited, least, kLeastWait})) return std::nullopt;
  // A replay leaves all of them out, but the report should name the one that is most in the way.
  const auto blame = [&](const HoldUp& one) { return std::pair(waiters[one.node], one.waited); };
  return HoldUp{std::ranges::max(holding, {}, blame).node, waited};
}

Duration HoldUps::between_looks(Duration spent, Duration least) {
  return std::min(std::max(spent / 2, least) / kLooksInWait, kLongestBetweenLooks);
}

}  // namespace tarn::recovery
