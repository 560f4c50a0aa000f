// Spreads the work of a node that is lost, is slow or leads too much over many others. Its
// neighbours take slices of its groups, and pass slices of their own on, so every block stays on a
// node that has a replica of it.
#pragma once

#include "placement/home_table.hpp"
#include "placement/homes.hpp"

namespace tarn::placement {

// A node's threads, where the usual node has 1.
using SizeOf = std::function<double(NodeId)>;
inline double usual_size(NodeId /*node*/) { return 1; }

// Evens out `homes`, among the nodes that it names. A node's due is its part of the groups by size,
// times its speed. Nothing moves unless some node has more than that.
// Some arrays leave groups empty. So `fullest`, which are in order, are evened out first.
HomeTable spread(std::span<const NodeId> homes, std::span<const std::vector<NodeId>> replicas,
                 std::span<const std::size_t> fullest, const SpeedOf& speed_of,
                 const SizeOf& size_of = usual_size);

// How long the slowest node would take, where a calm and even cluster takes 1.
double time_on(const HomeTable& homes, std::span<const std::vector<NodeId>> replicas,
               const SpeedOf& speed_of, const SizeOf& size_of = usual_size);

}  // namespace tarn::placement
