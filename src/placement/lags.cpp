#include "placement/lags.hpp"

#include <algorithm>
#include <vector>

namespace tarn::placement {
namespace {

// In a shorter run, who is last is a matter of the kernel's time slices.
constexpr double kShortestTellingRunNs = 500e6;
// Some of a node's lateness is chance.
constexpr double kPartOfLatenessLearnt = 0.75;
constexpr double kPartOfLagKept = 0.9;
// To give away still more, a node would have to copy blocks that have few iterations each.
constexpr double kLargestLag = 0.7;

}  // namespace

void Finishes::add(const Finishes& other) {
  for (const auto& [node, finish_ns] : other.ns) ns[node] = std::max(ns[node], finish_ns);
  routed_ns += other.routed_ns;
}

double Lags::of(NodeId node) const {
  const auto found = lags_.find(node);
  return found == lags_.end() ? 0 : found->second;
}

void Lags::learn(const Finishes& run) {
  if (run.ns.empty() || run.routed_ns <= 0) return;
  std::vector<double> finishes;
  finishes.reserve(run.ns.size());
  for (const auto& [node, finish_ns] : run.ns) finishes.push_back(finish_ns);
  const auto median = finishes.begin() + (std::ssize(finishes) - 1) / 2;
  std::ranges::nth_element(finishes, median);
  if (*median < kShortestTellingRunNs) return lags_.clear();
  for (const auto& [node, finish_ns] : run.ns) {
    const double lateness = (finish_ns - *median) / run.routed_ns;
    lags_[node] =
        std::clamp(kPartOfLagKept * of(node) + kPartOfLatenessLearnt * lateness, 0.0, kLargestLag);
  }
}

}  // namespace tarn::placement
