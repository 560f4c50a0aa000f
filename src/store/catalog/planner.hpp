// Decides which replicas to move. It is pure, and the catalog's leader carries out its plans.
#pragma once

#include <set>

#include "store/catalog/protocol.hpp"
#include "store/catalog/roster.hpp"
#include "store/catalog/scarcity.hpp"

namespace tarn::catalog {

// How many replicas may be copied at once to one node, and of the groups that one node holds. So
// copying leaves most of each disk and link to the users' work, however large the cluster is.
inline constexpr int kCopiesToANode = 4;
inline constexpr int kCopiesFromANode = 16;

struct Health {
  std::set<NodeId> silent;  // They did not answer when last asked.
  std::set<NodeId> away;  // Those that have been silent or slow for so long that they are replaced.
  std::set<NodeId> slow;  // They are set aside, but count towards majorities.
  std::set<NodeId> full;  // They have lately had no room for a blob.

  std::map<NodeId, Capacity> capacities;  // As each last said.
  bool operator==(const Health&) const = default;
};

// Gives the moves to start or redirect now, within those limits.
//
// Replicas first leave the nodes that are away or leaving, and those that share a machine with
// another of their group. Next, groups and the catalog spread over as many racks as have usable
// nodes, whatever that does to loads. Then, unless a node that holds any is silent, replicas go
// from the nodes that have most for their disks. Once nothing is being copied, leads go from those
// that have most for their threads. No plan puts two replicas of a group on one machine, unless
// there is only one, and balancing never spreads a group over fewer racks. A full node is given a
// replica only if no other can take it, and a move to one is redirected or given up if it can be.
// Retired groups weigh nothing, and each follows one of its heirs. No group moves while it is
// splitting.
//
// `scarce` is given if the replicas that must leave can't all fit. Then none goes where it would
// leave a voter's disk nearly full.
Moves plan_moves(const ClusterMap& map, const Health& health, bool may_balance = true,
                 const Usages& scarce = {});

// Into how many each group should split, so that every member can lead about as many. It is 1 if
// there are enough.
std::uint32_t children_wanted(const ClusterMap& map);

}  // namespace tarn::catalog
