// Decides which replicas to move. It is pure, and the catalog's leader carries out its plans.
#pragma once

#include <set>

#include "store/catalog/roster.hpp"

namespace tarn::catalog {

// So that copying leaves most disks and links to the users' work.
inline constexpr std::size_t kMovesAtOnce = 4;

struct Health {
  std::set<NodeId> silent;  // They did not answer when last asked.
  std::set<NodeId> away;  // Those that have been silent or slow for so long that they are replaced.
  std::set<NodeId> slow;  // They are set aside, but count towards majorities.
  std::set<NodeId> full;  // They have lately had no room for a blob.

  bool operator==(const Health&) const = default;
};

// Gives the moves to start or redirect now, so that about kMovesAtOnce can be making progress.
//
// Replicas first leave the nodes that are away or leaving. Next, groups and the catalog spread over
// as many racks as have usable nodes, whatever that does to loads. Once nothing moves, and no
// node that holds any is silent, replicas and then leaders go from nodes that have many to those
// that have at least two fewer. No plan puts two replicas of a group on one machine, unless there
// is only one, and balancing never spreads a group over fewer racks. A full node is given a replica
// only if no other can take it, and a move to one is redirected or given up if it can be.
// Retired groups weigh nothing, and no group moves while it is splitting.
Moves plan_moves(const ClusterMap& map, const Health& health, bool may_balance = true);

// Into how many each group should split, so that every member can lead about as many. It is 1 if
// there are enough.
std::uint32_t children_wanted(const ClusterMap& map);

}  // namespace tarn::catalog
