// What a node logs last when it is stopped in order. docs/internals/replication.md says what two
// seals that agree prove.
#pragma once

#include <map>
#include <set>

#include "store/replication/messages.hpp"

namespace tarn::replication {

struct Seal {
  Runs runs;                 // Its own, and the latest that it has heard of each peer.
  std::set<GroupId> groups;  // Those whose replicas were known to be whole.
  TARN_FIELDS(runs, groups)
};

class LatestRuns {
 public:
  // A message of an earlier run may come late.
  void hear(NodeId node, Run run) {
    if (known_.insert(run).second) latest_[node] = run;
  }
  const Runs& all() const { return latest_; }

 private:
  std::set<Run> known_;
  Runs latest_;
};

}  // namespace tarn::replication
