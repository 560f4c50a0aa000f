#include "placement/homes.hpp"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <limits>

namespace tarn::placement {
namespace {

double time_for(int groups, double speed) {
  return speed > 0 ? groups / speed : std::numeric_limits<double>::infinity();
}

}  // namespace

std::vector<NodeId> choose_homes(std::span<const NodeId> leaders,
                                 std::span<const std::vector<NodeId>> replicas,
                                 std::span<const NodeId> members, const SpeedOf& speed_of) {
  std::vector<NodeId> homes(leaders.begin(), leaders.end());
  absl::flat_hash_map<NodeId, int> loads;
  std::vector<std::size_t> unsettled;
  for (std::size_t group = 0; group < leaders.size(); ++group) {
    const bool stays = leaders[group] == replicas[group].front() && speed_of(leaders[group]) == 1;
    loads[leaders[group]] += stays ? 1 : 0;
    if (!stays) unsettled.push_back(group);
  }
  // Those with least choice go first, or a slow node would be given others' before its own.
  std::ranges::stable_sort(unsettled, {}, [&](std::size_t group) {
    return std::ranges::count_if(replicas[group], [&](NodeId node) { return speed_of(node) > 0; });
  });
  for (const std::size_t group : unsettled) {
    NodeId& home = homes[group];
    const auto time_at = [&](NodeId node) {
      return time_for(loads.contains(node) ? loads.at(node) + 1 : 1, speed_of(node));
    };
    // A node that leads nothing may be down, unless it was measured and found slow.
    for (const NodeId node : replicas[group])
      if ((loads.contains(node) || speed_of(node) < 1) && time_at(node) < time_at(home))
        home = node;
    for (std::size_t k = 0; speed_of(home) == 0 && k < replicas[group].size() + members.size();
         ++k) {
      const NodeId node =
          k < replicas[group].size() ? replicas[group][k] : members[(group + k) % members.size()];
      if (speed_of(node) > 0) home = node;
    }
    ++loads[home];
  }
  return homes;
}

}  // namespace tarn::placement
