// Tells faults that pass, which a loop outlasts however many they are, from a state of the cluster
// in which no try can succeed.
#pragma once

#include "caller/loops/program.hpp"

namespace tarn::loops {

// Says what is in the way, unless the snapshot's groups all serve, and `suspect` is not in a part
// of the cluster that is cut off with some of them.
Status find_obstacle(Program& program, const store::Snapshot& snapshot,
                     std::optional<NodeId> suspect);

// kNoMajority if the nodes of `side` have the majorities of some of these groups, but not of all.
Status check_not_split(const catalog::ClusterMap& map, const std::map<GroupId, LogIndex>& groups,
                       const std::set<NodeId>& side);

}  // namespace tarn::loops
