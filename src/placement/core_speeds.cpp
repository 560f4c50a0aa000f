#include "placement/core_speeds.hpp"

#include <algorithm>
#include <vector>

namespace tarn::placement {
namespace {

constexpr std::int64_t kLeastTellingEffortNs = 100'000'000;
constexpr std::size_t kFewestEfforts = 3;
// Each change costs a new workspace, in which every node reads its blocks again.
constexpr double kSlowCore = 0.7;
constexpr double kTellingChangeOfCore = 1.3;
// A body may take longer on some values, so the measure is not trusted further.
constexpr double kSlowestCore = 0.4;

}  // namespace

void CoreSpeeds::learn(const Efforts& of_launch) {
  std::vector<std::pair<double, NodeId>> rates;
  for (const auto& [node, effort] : of_launch)
    if (effort.cpu_ns >= kLeastTellingEffortNs && effort.work > 0)
      rates.emplace_back(static_cast<double>(effort.work) / static_cast<double>(effort.cpu_ns),
                         node);
  if (rates.size() < kFewestEfforts) return;
  std::ranges::sort(rates);
  const double usual = rates[rates.size() / 2].first;

  const std::lock_guard lock(mutex_);
  for (const auto& [rate, node] : rates) {
    auto& [last, published] = speeds_[node];
    const double now = rate < usual ? std::max(rate / usual, kSlowestCore) : 1;
    const double better = std::max(std::exchange(last, now), now);
    if (better > published * kTellingChangeOfCore || better * kTellingChangeOfCore < published)
      published = better < kSlowCore ? better : 1;
  }
}

double CoreSpeeds::of(NodeId node) const {
  const std::lock_guard lock(mutex_);
  const auto found = speeds_.find(node);
  return found == speeds_.end() ? 1 : found->second.published;
}

}  // namespace tarn::placement
