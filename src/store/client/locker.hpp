// Takes and releases locks on arrays.
#pragma once

#include <map>
#include <memory>

#include "store/client/background.hpp"
#include "store/client/leases.hpp"
#include "store/client/sessions.hpp"

namespace tarn::store {

// Each group's arrays, in order of ID.
std::map<GroupId, std::vector<ArrayId>> by_group(const Scope& scope);

class Locker {
 public:
  Locker(Cluster& cluster, Leases& leases, Background& background)
      : cluster_(cluster), leases_(leases), background_(background), sessions_(cluster) {}

  // See Client::lock.
  void lock(Scope scope, bool is_brief, Done<Locks> done);
  // See Client::confirm_locks.
  void confirm(const CallId& id, Done<> done);

  // Joins the queue for every lock of the scope that `held` doesn't cover, all at once. That could
  // deadlock, so the caller must never wait for them. Dropping the result leaves the queues.
  Hold queue_for(const Scope& scope, const std::optional<CallId>& held);

 private:
  struct Attempt;

  Locks open(const Scope& scope, bool is_brief);
  void unlock(const CallId& id);
  void send_unlocks(const std::vector<blocks::Unlock>& requests, Task done);
  void pass_gate(const std::shared_ptr<Attempt>& attempt);
  void clear_the_way(const std::shared_ptr<Attempt>& attempt, Duration delay);
  void announce(std::vector<blocks::ExpectWriter> gates, const std::vector<CallId>& readers);
  void lock_rest(const std::shared_ptr<Attempt>& attempt);
  void watch_gates(const std::shared_ptr<Attempt>& attempt);
  void fail(Attempt& attempt, const Status& failure);
  blocks::Lock request(GroupId group, const CallId& id, std::vector<ArrayId> arrays) const;
  GroupId gate_of(ArrayId array) const;

  Cluster& cluster_;
  Leases& leases_;
  Background& background_;
  Sessions sessions_;
  std::map<CallId, std::map<GroupId, std::vector<ArrayId>>> wanted_;  // By each ID in use.
};

}  // namespace tarn::store
