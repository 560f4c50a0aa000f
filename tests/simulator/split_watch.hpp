// Checks that the catalog records a split only once most voters of each child have borne it, and
// that the parent logs its end only once they have stored all the blobs that the child inherits.
// From then on a voter that was away may drop its copies.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "simulator/cluster.hpp"

namespace tarn::sim {

class SplitWatch {
 public:
  SplitWatch(Ledger& ledger, const Cluster& cluster) : ledger_(ledger), cluster_(cluster) {}

  // To be called at every request.
  void look();

 private:
  bool has_ended(GroupId parent) const;
  void look_at(GroupId parent, GroupId child);

  Ledger& ledger_;
  const Cluster& cluster_;
  std::set<GroupId> ended_;
  std::set<GroupId> parents_;  // Those that have been seen splitting, and have not ended that.
  // What each replica of a child used when its node was last seen up.
  std::map<GroupId, std::map<NodeId, std::vector<BlobId>>> used_;
  std::map<GroupId, std::set<NodeId>> were_whole_;
};

}  // namespace tarn::sim
