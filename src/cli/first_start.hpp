// Founds a new cluster whose nodes can't get at its order, as under systemd.
#pragma once

#include "cli/connection.hpp"

namespace tarn::cli {

// If the order lies beside the operator's cluster.toml, and all nodes wait for it, uses it up and
// gives the groups a moment to begin serving. Otherwise it does nothing.
Status deliver_order(Connection& connection);

}  // namespace tarn::cli
