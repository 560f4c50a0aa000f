// Which nodes hold which groups. These functions are pure: equal inputs give equal maps.
#pragma once

#include <vector>

#include "base/status.hpp"
#include "store/catalog/records.hpp"

namespace tarn::catalog {

inline constexpr std::size_t kReplicas = 3;
inline constexpr std::uint32_t kGroupsPerShare = 2;

// The map with which a cluster begins. Every node computes it from the same list, in any order.
//
// Share K belongs to the member with the Kth lowest ID, which comes first in both of its groups.
// The second replica is the one to take over, and differs between the two groups. A group's
// replicas are on three machines, and in as many racks as there are, up to three.
//
// kInvalid if the members are not viable, or an ID is listed twice.
Result<ClusterMap> first_map(std::vector<Member> members);

// kInvalid for fewer than three nodes, or for exactly two machines.
Status check_viable(const std::vector<Member>& members);

// True if all members share a machine, whose loss the cluster therefore doesn't survive.
bool on_one_machine(const ClusterMap& map);
// Whether no replica is on another machine than this, or on its way to one.
bool has_all_replicas(const ClusterMap& map, const std::string& machine);

bool has_group(const ClusterMap& map, GroupId group);

// The replicas of a data group or of kCatalogGroup. The group must be in the map.
const std::vector<NodeId>& replicas_of(const ClusterMap& map, GroupId group);

// The nodes that may hold the group: its replicas, and then those to which it is moving. Empty if
// the group is not in the map.
std::vector<NodeId> holders_of(const ClusterMap& map, GroupId group);

// The catalog, and then the data groups.
std::vector<GroupId> all_groups(const ClusterMap& map);

// Null if the node is not a member.
const Member* find_member(const ClusterMap& map, NodeId node);

}  // namespace tarn::catalog
