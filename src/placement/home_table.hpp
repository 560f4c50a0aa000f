// Which worker is the home of each slice of each group.
#pragma once

#include <absl/container/inlined_vector.h>

#include <set>
#include <vector>

#include "base/layout/layout.hpp"

namespace tarn::placement {

// A node, and the slices of some group that it is home to.
struct SliceHome {
  NodeId node{};
  layout::Slices slices = 0;
  TARN_FIELDS(node, slices)

  bool operator==(const SliceHome&) const = default;
};

// A slice's home holds its unsaved writes, serves its blocks and starts its iterations. A workspace
// has one table for as long as it lasts.
struct HomeTable {
  // Each group's *main* home, by its number. Later groups go round again, so a table of one node
  // gives that node everything.
  std::vector<NodeId> main;
  // Slices that are at another home, in order of group. There are none in a calm cluster.
  std::vector<std::pair<GroupId, SliceHome>> apart;
  TARN_FIELDS(main, apart)

  bool operator==(const HomeTable&) const = default;

  // Without a slice, it gives the main home.
  NodeId home_of(GroupId group, layout::Slices slice = 0) const;
  NodeId home_of(const layout::Layout& layout, BlockNumber block) const;
  // The main home comes first. Each slice is in just one, but a node may have several.
  absl::InlinedVector<SliceHome, 3> homes_of(GroupId group) const;

  std::set<NodeId> nodes() const;
  void add_nodes_of(GroupId group, std::set<NodeId>& nodes) const;
  // Those of the groups that hold any block, in order. Row-major chunks are shared among them.
  std::vector<NodeId> main_homes_in(const layout::Layout& layout) const;
  // In the order that loops take them.
  std::vector<detail::Stretch> blocks_on(NodeId node, const layout::Layout& layout) const;

  // Adds a later tier's groups, which that table numbers from 0.
  void append(const HomeTable& tier);
};

}  // namespace tarn::placement
