// Coordinates transactions: prepare, decide, and then resolve in the background.
#pragma once

#include <memory>
#include <string>

#include "store/client/background.hpp"
#include "store/client/calls.hpp"
#include "store/client/leases.hpp"
#include "store/client/sessions.hpp"

namespace tarn::store {

class Committer {
 public:
  Committer(Cluster& cluster, Leases& leases, Background& background, Calls& calls)
      : cluster_(cluster),
        leases_(leases),
        background_(background),
        calls_(calls),
        sessions_(cluster) {}

  // See Client.
  Transaction begin(GroupId home, std::string name);
  void commit(Commit commit, Done<> done);
  void abandon(const CallId& transaction, const std::set<GroupId>& groups);
  // Reports the commits that have been resolved everywhere, which otherwise wait for more.
  void forget_now();

 private:
  struct Attempt;
  using AttemptPtr = std::shared_ptr<Attempt>;

  blocks::Part take_part(Commit& commit, GroupId group) const;
  void commit_alone(const AttemptPtr& attempt, blocks::Part part);
  void prepare(const AttemptPtr& attempt, const std::vector<blocks::Prepare>& requests);
  void decide_step(const AttemptPtr& attempt);
  void decide(const AttemptPtr& attempt);
  void decide_abort(const AttemptPtr& attempt, const Status& failure);
  void conclude(const AttemptPtr& attempt, const Status& outcome, bool recorded);
  void forget_soon(const blocks::Forget& forget);
  void leave_unknown(const AttemptPtr& attempt, const Status& cause);

  Cluster& cluster_;
  Leases& leases_;
  Background& background_;
  Calls& calls_;
  Sessions sessions_;
  std::vector<blocks::Forget> to_forget_;
};

}  // namespace tarn::store
