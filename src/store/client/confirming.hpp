// Finds out whether a right that was taken away is gone from every group.
#pragma once

#include "store/client/cluster.hpp"

namespace tarn::store {

// As Client::confirm_rights.
void confirm_rights(Cluster& cluster, std::uint64_t version, Done<> done);

}  // namespace tarn::store
