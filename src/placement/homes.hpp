// Chooses the node on which each group's blocks are at home during a step.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "base/ids.hpp"

namespace tarn::placement {

// 1 for a sound node, and 0 for one that is of no use.
using SpeedOf = std::function<double(NodeId)>;

// A group stays with its leader if that is its first replica and at full speed. Any other goes to
// the replica that would finish first, so a slow node gets groups in proportion to its speed.
// `leaders` and `replicas` are by group.
std::vector<NodeId> choose_homes(std::span<const NodeId> leaders,
                                 std::span<const std::vector<NodeId>> replicas,
                                 std::span<const NodeId> members, const SpeedOf& speed_of);

}  // namespace tarn::placement
