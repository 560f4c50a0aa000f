// Drives a copy or a tag. docs/internals/clones.md has the protocol.
#pragma once

#include "store/client/calls.hpp"

namespace tarn::store {

// See Client::copy. `cluster` and `calls` are the client's.
void copy(Client& client, Cluster& cluster, Calls& calls, catalog::StartCopy start, Done<> done);

}  // namespace tarn::store
