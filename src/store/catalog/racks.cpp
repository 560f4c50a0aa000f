#include "store/catalog/racks.hpp"

#include <set>
#include <string_view>

#include "store/catalog/placement.hpp"

namespace tarn::catalog {

std::size_t count_racks(const ClusterMap& map) {
  std::set<std::string_view> racks;
  for (const Member& member : map.members) {
    if (!map.leaving.contains(member.id)) racks.insert(member.rack);
  }
  return racks.size();
}

std::map<GroupId, std::string> crowded_groups(const ClusterMap& map) {
  const std::size_t racks = count_racks(map);
  if (racks < 2) return {};
  std::map<GroupId, std::string> crowded;
  for (const GroupId group : all_groups(map)) {
    const std::vector<NodeId>& replicas = replicas_of(map, group);
    const std::size_t too_many =
        racks < kRacksToLoseOne ? replicas.size() : (replicas.size() + 1) / 2;
    std::map<std::string_view, std::size_t> held;
    for (const NodeId node : replicas) {
      const Member* member = find_member(map, node);
      if (member != nullptr && ++held[member->rack] == too_many) crowded[group] = member->rack;
    }
  }
  return crowded;
}

}  // namespace tarn::catalog
