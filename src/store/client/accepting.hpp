// Ends the doubt about an array.
#pragma once

#include "store/client/calls.hpp"
#include "store/client/replicas.hpp"

namespace tarn::store {

// As Client::accept.
void accept(Cluster& cluster, Calls& calls, Replicas& replicas, const catalog::ArrayInfo& array,
            Done<bool> done);

}  // namespace tarn::store
