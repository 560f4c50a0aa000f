// Fills in the renewals that leave out their snapshots, and keeps a user's leases to the arrays
// that they may use.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "net/transport.hpp"
#include "store/blocks/protocol.hpp"
#include "store/catalog/rights.hpp"

namespace tarn::server {

// The snapshots that each holder has lately named to this node.
class NamedSnapshots {
 public:
  // Gives a blocks::Renew that is no repeat, unless it has forgotten the list.
  Buffer fill_in(const std::string& user, Buffer bytes, Time now);

 private:
  struct List {
    std::uint64_t number = 0;
    Buffer snapshots;
    Time named{};
  };

  std::map<std::pair<std::string, std::uint64_t>, List> lists_;  // By user and holder.
  std::size_t bytes_ = 0;
  Time swept_{};
};

// The arrays that a lock holds in this node's replicas.
using LockedBy = std::function<std::vector<ArrayId>(const CallId& lock)>;

// Passes a blocks::Renew on to `handler`, without the snapshots of arrays that the user may not
// read and the locks on those that they may not write. The rest must not lapse, so it is passed on
// at once, and again if the catalog then says otherwise. Snapshots of more arrays than can be
// checked are refused, with kSnapshotLost.
void renew_what_is_allowed(catalog::Rights& rights, const LockedBy& locked_by,
                           const net::Handler& handler, const net::Caller& caller, Buffer bytes,
                           net::Responder respond);

}  // namespace tarn::server
