// How the nodes of a local cluster divide their machine's cores.
#pragma once

#include <cstddef>
#include <span>

#include "net/config/cluster.hpp"

namespace tarn::node {

// The cores of node `rank` of `nodes`: an even share, or all if the nodes' threads outnumber them.
std::span<const int> share_of(std::span<const int> cores, std::size_t rank, std::size_t nodes,
                              std::size_t threads);

// Holds the calling thread, and all that it starts, to this node's share of its present cores.
void keep_to_own_cores(const config::Cluster& cluster, NodeId self);

}  // namespace tarn::node
