// Takes snapshots by rounds of observations, and checks claims about them.
#pragma once

#include <list>
#include <memory>

#include "store/locker.hpp"

namespace tarn::store {

// One group's part of a claim. It is empty for a group that the claim doesn't name.
blocks::Claim claim_in(const Unchanged& claim, GroupId group);

class Snapshots {
 public:
  Snapshots(Cluster& cluster, Leases& leases, Locker& locker)
      : cluster_(cluster), leases_(leases), locker_(locker) {}

  // See Client.
  void take(Scope scope, std::optional<CallId> locks, Done<Snapshot> done);
  void validate(const Unchanged& claim, Done<> done);

 private:
  using Indices = std::map<GroupId, LogIndex>;
  struct Attempt;

  void observe(const std::shared_ptr<Attempt>& attempt);
  void compare(const std::shared_ptr<Attempt>& attempt, Indices seen);
  Snapshot held(const Scope& scope, Indices indices);
  void remember(const Scope& scope, const Indices& indices);

  Cluster& cluster_;
  Leases& leases_;
  Locker& locker_;
  std::list<std::pair<Scope, Indices>> recent_;  // The last rounds of a few scopes, newest first.
};

}  // namespace tarn::store
