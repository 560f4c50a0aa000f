// What `tarn up` does about ports that another process has taken, such as a node of a copy.
#pragma once

#include <vector>

#include "cli/local_cluster.hpp"

namespace tarn::cli {

// Those of `wanted`, or of all the nodes if it is empty, that are down and whose ports stay taken
// for two seconds. By then a node that is ending, or whose folder is gone, has let go.
std::vector<config::Node> nodes_locked_out(const LocalCluster& local,
                                           const config::Cluster& cluster,
                                           const std::vector<NodeId>& wanted);

// Says that the node's port is taken, and what to do.
Status locked_out(const LocalCluster& local, const config::Node& node);

// Fails if only some ports have changed since the last start, and a copy of this folder serves one
// of the old ones. That copy's users would come here whenever one of its nodes is down.
Status check_no_port_is_shared(const LocalCluster& local, const config::Cluster& cluster);

// Gives every node a new port in cluster.toml, and gives the holds on those. No node may be
// running.
Result<std::vector<ReservedPort>> change_ports(const LocalCluster& local, config::Cluster cluster);

}  // namespace tarn::cli
