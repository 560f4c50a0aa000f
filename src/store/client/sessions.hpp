// Gives out call IDs, and knows which outcomes the client may still ask for.
#pragma once

#include <limits>
#include <map>
#include <optional>
#include <set>

#include "base/ids.hpp"
#include "store/client/cluster.hpp"

namespace tarn::store {

// One stream of calls. It moves to a new session every hour, so that no group ever finds a live
// session too old, and after an unknown outcome, so that records don't pile up behind that call's.
class Sessions {
 public:
  explicit Sessions(Cluster& cluster) : cluster_(cluster) {}

  // A new call, whose outcome `group` records. Each must be closed once.
  CallId open(GroupId group);
  void close(const CallId& call);

  // The `oldest` to send with a call. For one that is not open here it is 0, which claims nothing.
  std::uint64_t oldest(const CallId& call) const;

  // Keeps the record of this open call in the cluster, for settle(), even once it is closed.
  void keep_record(const CallId& call);

 private:
  struct Session {
    std::uint32_t born_s = 0;
    std::uint64_t last_sequence = 0;
    std::set<std::uint64_t> open;
    std::uint64_t kept = std::numeric_limits<std::uint64_t>::max();
  };

  void retire_current();

  Cluster& cluster_;
  std::map<std::uint64_t, Session> sessions_;  // The current one, and those with open calls.
  std::uint64_t current_ = 0;
};

}  // namespace tarn::store
