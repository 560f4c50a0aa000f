// What is wrong with nodes that still answer, and what the cluster does about it.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "node/admin_protocol.hpp"

namespace tarn::cli {

// The newest view that any of them has.
placement::Health health_in(const std::map<NodeId, Result<node::NodeStatus>>& nodes);

// A sentence or two for each trouble.
std::vector<std::string> describe_troubles(const std::map<NodeId, Result<node::NodeStatus>>& nodes,
                                           const catalog::ClusterMap& map);

}  // namespace tarn::cli
