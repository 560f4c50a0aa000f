// Spreads the work of a lost or slow node over many others. Its neighbours take slices of its
// groups, and pass slices of their own on, so every block stays on a node that has a replica of it.
#pragma once

#include "placement/homes.hpp"

namespace tarn::placement {

// A node that is home to some slices of a group, in place of the group's own home.
struct Guest {
  std::size_t group = 0;
  NodeId node{};
  int first = 0;
  int end = 0;

  bool operator==(const Guest&) const = default;
};

struct SlicedHomes {
  int slices = 1;             // In each group.
  std::vector<NodeId> homes;  // By group.
  std::vector<Guest> guests;  // In order of group.
};

// Evens out `homes`, among the nodes that it names. A node's due is the groups whose first replica
// it is, times its speed. Nothing moves unless some node has more than that.
// Some arrays leave groups empty. So `fullest`, which are in order, are evened out by themselves.
SlicedHomes spread(std::span<const NodeId> homes, std::span<const std::vector<NodeId>> replicas,
                   std::span<const std::size_t> fullest, int slices, const SpeedOf& speed_of);

// How long the slowest node would take, where a calm cluster takes 1.
double time_on(const SlicedHomes& sliced, std::span<const std::vector<NodeId>> replicas,
               const SpeedOf& speed_of);

}  // namespace tarn::placement
