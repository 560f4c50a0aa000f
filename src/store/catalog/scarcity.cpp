#include "store/catalog/scarcity.hpp"

#include "store/catalog/placement.hpp"
#include "store/catalog/topology.hpp"

namespace tarn::catalog {
namespace {

std::uint64_t bytes_of_group(const ClusterMap& map, const Usages& usages, GroupId group) {
  std::uint64_t most = 0;
  for (const NodeId node : replicas_of(map, group))
    if (usages.contains(node)) most = std::max(most, usages.at(node).of(group));
  return most;
}

}  // namespace

std::uint64_t bytes_to_copy(const ClusterMap& map, const Usages& usages, GroupId group,
                            NodeId node) {
  const std::uint64_t all = bytes_of_group(map, usages, group);
  return all - (usages.contains(node) ? std::min(all, usages.at(node).of(group)) : 0);
}

std::uint64_t room_lacking(const ClusterMap& map, const Usages& usages,
                           const std::set<NodeId>& unwanted) {
  if (unwanted.empty()) return 0;
  struct Heir {
    std::uint64_t offered = 0;
    std::uint64_t copied = 0;
  };
  const Topology topology(map.members);
  std::map<NodeId, Heir> heirs;
  std::uint64_t needed = 0;
  for (std::uint32_t id = map.last_tier().first; id < map.last_tier().end(); ++id) {
    const GroupId group{id};
    std::vector<NodeId> staying = replicas_of(map, group);
    const std::size_t going =
        std::erase_if(staying, [&](NodeId node) { return unwanted.contains(node); });
    if (going == 0) continue;
    const std::uint64_t bytes = bytes_of_group(map, usages, group);
    std::size_t takers = 0;
    for (const Member& member : map.members) {
      const NodeId node = member.id;
      if (!usages.contains(node) || unwanted.contains(node) || !topology.may_join(node, staying))
        continue;
      ++takers;
      heirs[node].offered += bytes;
      heirs[node].copied += usages.at(node).of(group);
    }
    needed += std::min(going, takers) * bytes;
  }
  // One full disk stops no write, so one heir may use its margin, as a machine's successor must.
  std::uint64_t widest_margin = 0;
  for (const auto& [node, heir] : heirs) {
    const storage::Usage& usage = usages.at(node);
    const auto taken = [&, &heir = heir](std::uint64_t margin) {
      const std::uint64_t room =
          usage.room ? *usage.room - std::min(*usage.room, margin) : heir.offered;
      return std::min(heir.offered, std::min(room, heir.offered) + heir.copied);
    };
    needed -= std::min(needed, taken(usage.margin));
    widest_margin = std::max(widest_margin, taken(0) - taken(usage.margin));
  }
  return needed - std::min(needed, widest_margin);
}

}  // namespace tarn::catalog
