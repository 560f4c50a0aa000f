// Holds, and the messages that keep what they stand for alive in the cluster.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "store/blocks/protocol.hpp"
#include "store/client/cluster.hpp"

namespace tarn::store {

// Sends nothing while there are no holds, nor for one that is dropped within kRenewInterval.
class Leases {
 public:
  explicit Leases(Cluster& cluster);
  Leases(const Leases&) = delete;
  Leases& operator=(const Leases&) = delete;
  ~Leases();

  // `released` runs on the loop once the hold has been dropped, unless the client has gone.
  Hold hold_snapshot(blocks::SnapshotLease snapshot);
  Hold hold_locks(const CallId& id, std::set<GroupId> groups, Task released);
  // Any worker may upload for a transaction to any group, so it is named to every node.
  Hold hold_transaction(const CallId& id, Task released);

 private:
  struct Lease {
    std::variant<blocks::SnapshotLease, CallId> subject;
    std::optional<std::set<GroupId>> groups;  // All of them, if empty.
    Task released;
    Time taken{};
  };
  struct Inbox;

  Hold hold(Lease lease);
  void release(std::uint64_t key);
  void schedule_renewal();
  void renew();

  Cluster& cluster_;
  std::shared_ptr<Inbox> inbox_;
  std::map<std::uint64_t, Lease> leases_;
  std::uint64_t last_key_ = 0;
  bool renewal_due_ = false;
};

}  // namespace tarn::store
