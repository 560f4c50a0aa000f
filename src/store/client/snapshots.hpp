// Takes snapshots by rounds of observations, and checks claims about them.
#pragma once

#include <memory>

#include "store/client/locker.hpp"
#include "store/client/observer.hpp"

namespace tarn::store {

class Snapshots {
 public:
  Snapshots(Cluster& cluster, Leases& leases, Locker& locker)
      : cluster_(cluster), leases_(leases), locker_(locker), observer_(cluster) {}

  // See Client.
  void take(const Scope& scope, const blocks::HandleLengths& lengths, std::optional<CallId> locks,
            Done<Snapshot> done);
  void validate(const Unchanged& claim, Done<> done);

  // Says that a transaction is committed, so that its changes needn't cost the next snapshot a
  // round.
  void note_commit(const CallId& transaction);

 private:
  using Indices = std::map<GroupId, LogIndex>;
  struct Attempt;

  void ask_groups(const Unchanged& claim, Done<> done);
  void observe(const std::shared_ptr<Attempt>& attempt);
  void observe_part(const std::shared_ptr<Attempt>& attempt, std::size_t number);
  void judge(const std::shared_ptr<Attempt>& attempt);
  void finish(Attempt& attempt, Snapshot snapshot);
  void observe_again(const std::shared_ptr<Attempt>& attempt);
  Snapshot held(const Scope& scope, Indices indices);

  Cluster& cluster_;
  Leases& leases_;
  Locker& locker_;
  Observer observer_;
  std::map<GroupId, LogIndex> applied_;  // By each group, when it was last observed.
  std::vector<CallId> commits_;          // The latest, since the last snapshot.
};

}  // namespace tarn::store
