// Keeps a user's leases to the arrays that they may use.
#pragma once

#include <functional>
#include <vector>

#include "net/transport.hpp"
#include "store/catalog/rights.hpp"

namespace tarn::server {

// The arrays that a lock holds in this node's replicas.
using LockedBy = std::function<std::vector<ArrayId>(const CallId& lock)>;

// Passes a blocks::Renew on to `handler`, without the snapshots of arrays that the user may not
// read and the locks on those that they may not write. The rest must not lapse, so it is passed on
// at once, and again if the catalog then says otherwise.
void renew_what_is_allowed(catalog::Rights& rights, const LockedBy& locked_by,
                           const net::Handler& handler, const net::Caller& caller, Buffer bytes,
                           net::Responder respond);

}  // namespace tarn::server
