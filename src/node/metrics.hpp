// A node's status as Prometheus metrics, over HTTP.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "node/admin_protocol.hpp"

namespace tarn::node {

// Serves /metrics at `address`, a HOST:PORT, until the result is dropped. `status` is called on
// other threads. kIo if it can't listen there.
Result<std::shared_ptr<void>> serve_metrics(const std::string& address,
                                            std::function<Result<NodeStatus>()> status);

}  // namespace tarn::node
