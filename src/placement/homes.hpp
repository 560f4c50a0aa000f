// Chooses the node on which each group's blocks are at home during a step.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "base/ids.hpp"

namespace tarn::placement {

// 1 for a sound node, and 0 for one that is of no use.
using SpeedOf = std::function<double(NodeId)>;

// The speed by which to give a node work, among so many. A slow one has little to add to a large
// cluster, and all would wait for its blocks and answers. So it counts as too slow to get any.
double speed_among(std::size_t nodes, double speed);

// A group stays with its leader if that is its first replica and at full speed. Any other goes to
// the replica that would finish first, so a slow node gets groups in proportion to its speed.
// `leaders` and `replicas` are by group.
std::vector<NodeId> choose_homes(std::span<const NodeId> leaders,
                                 std::span<const std::vector<NodeId>> replicas,
                                 std::span<const NodeId> members, const SpeedOf& speed_of);

}  // namespace tarn::placement
