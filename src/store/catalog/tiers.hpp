// Which groups came of which, in a cluster whose groups have split. docs/internals/splits.md gives
// the protocol.
#pragma once

#include <vector>

#include "store/catalog/records.hpp"

namespace tarn::catalog {

// The groups with which the cluster began. Names and gates stay in these for good.
GroupRange first_tier(const ClusterMap& map);

// Whether the data group is in the map, and has given its blocks to others or is about to.
inline bool is_retired(const ClusterMap& map, GroupId group) {
  return number(group) < map.last_tier().first;
}

// These take a data group that is in the map.
GroupRange tier_of(const ClusterMap& map, GroupId group);
// The groups of the next tier that have come of it, or none.
GroupRange children_of(const ClusterMap& map, GroupId group);
// The groups of `tier` that have come of it, or the group itself unless `tier` is a later one.
GroupRange heirs_of(const ClusterMap& map, GroupId group, GroupRange tier);
inline GroupRange heirs_of(const ClusterMap& map, GroupId group) {
  return heirs_of(map, group, map.last_tier());
}

// Whether the group is a parent or a child in a split that is under way.
bool is_splitting(const ClusterMap& map, GroupId group);

// Whether the map has the groups that the layout was planned for.
inline bool has_groups_for(const ClusterMap& map, const LayoutSpec& layout) {
  return layout.tier.first + layout.group_count() <= map.groups.size() &&
         layout.group_count() <= map.last_tier().count;
}

// The same layout, with each block in the group of `tier` that has inherited it.
LayoutSpec in_tier(const ClusterMap& map, LayoutSpec layout, GroupRange tier);
inline LayoutSpec in_last_tier(const ClusterMap& map, const LayoutSpec& layout) {
  return in_tier(map, layout, map.last_tier());
}

// Those of the tier that may hold blocks of an array with this layout.
std::vector<GroupId> possible_groups(const ClusterMap& map, const LayoutSpec& layout,
                                     GroupRange tier);

}  // namespace tarn::catalog
