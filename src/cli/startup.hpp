// Starts a local cluster's nodes, and waits for them.
#pragma once

#include <vector>

#include "cli/connection.hpp"
#include "cli/local_cluster.hpp"

namespace tarn::cli {

// Both start those of `nodes` that are down or go down meanwhile, and give how many that was. They
// fail, quoting its log, if a node exits. If a node refuses them, as one of another version does,
// they stop those that they started. The caller holds the cluster's lock.

// Returns once every group serves and the started nodes have caught up.
Result<std::size_t> start_until_serving(const LocalCluster& local, Connection& connection,
                                        const std::vector<NodeId>& nodes);

// Returns once the nodes answer.
Result<std::size_t> start_until_answering(const LocalCluster& local, Connection& connection,
                                          const std::vector<NodeId>& nodes);

}  // namespace tarn::cli
