// A node's status as Prometheus metrics, over HTTP.
#pragma once

#include <functional>
#include <string>

#include "node/admin_protocol.hpp"

namespace tarn::node {

// Serves them at `address` until the process ends. `status` is called on other threads.
Status serve_metrics(const std::string& address, std::function<Result<NodeStatus>()> status,
                     std::function<catalog::ClusterMap()> map);

}  // namespace tarn::node
