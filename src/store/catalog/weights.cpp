#include "store/catalog/weights.hpp"

#include <algorithm>
#include <vector>

#include "store/catalog/placement.hpp"

namespace tarn::catalog {

Weights::Weights(const ClusterMap& map, const std::map<NodeId, Capacity>& capacities) {
  std::map<NodeId, double> disks;
  std::map<NodeId, double> threads;
  for (const auto& [node, capacity] : capacities) {
    if (find_member(map, node) == nullptr) continue;
    if (capacity.disk_bytes > 0) disks[node] = static_cast<double>(capacity.disk_bytes);
    if (capacity.threads > 0) threads[node] = capacity.threads;
  }
  disks_ = weigh(disks);
  if (!on_one_machine(map)) threads_ = weigh(threads);
}

Weights::Unusual Weights::weigh(const std::map<NodeId, double>& amounts) {
  constexpr double kAlike = 1.1;
  std::vector<double> sorted;
  sorted.reserve(amounts.size());
  for (const auto& [node, amount] : amounts) sorted.push_back(amount);
  std::ranges::sort(sorted);
  Unusual weights;
  for (const auto& [node, amount] : amounts) {
    const double weight = amount / sorted[sorted.size() / 2];
    if (weight > kAlike || weight < 1 / kAlike) weights[node] = weight;
  }
  return weights;
}

}  // namespace tarn::catalog
