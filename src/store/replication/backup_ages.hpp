// How old an adopted replica's backup is, beside those of its group's other voters.
//
// A group whose voters are all of an older backup looks idle. But each voter also has other groups.
// If one of those was restarted with its help, and its own log lacks that, the node has run since
// its backup was taken. So has every group of that node, and one that shows no later era in any
// voter's backup has gone back.
#pragma once

#include <map>

#include "store/replication/entries.hpp"

namespace tarn::replication {

class BackupAges {
 public:
  BackupAges(NodeId self, const Entries& entries, LogIndex commit);

  BackupEras own_for(NodeId asker) const;
  void hear(NodeId node, const BackupEras& eras) { heard_[node] = eras; }

  // Whether another voter has a restart that this replica took part in, and lacks.
  bool lacks_a_restart() const;
  // Whether all voters have been heard, and none has an era that this replica lacks.
  bool is_as_old_as_all() const;

 private:
  LogIndex last_ = 0;
  std::map<NodeId, LogIndex> last_restarts_;  // That each node took part in.
  std::vector<NodeId> others_;                // Empty unless it votes.
  std::map<NodeId, BackupEras> heard_;
};

}  // namespace tarn::replication
