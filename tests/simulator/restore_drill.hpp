// The whole cluster is started on folders that are not its own: empty ones, or a backup.
#pragma once

#include <map>
#include <vector>

#include "simulator/audit.hpp"

namespace tarn::sim {

// Each drill begins and ends with a healthy cluster, and gives whether there has been no violation.
class RestoreDrill {
 public:
  RestoreDrill(Workload& workload, Cluster& cluster, Audit& audit);

  // Does nothing in most runs.
  bool run_perhaps();

 private:
  struct Backup {
    catalog::ClusterMap map;
    std::map<NodeId, std::pair<Disk::Image, storage::Origin>> stores;
  };

  // All nodes, or all but one, start on copies or on empty folders. Nothing may serve until they
  // have their own back.
  bool start_on_copies();
  // The cluster saves more and grows, and is then made anew from the backup. The history leaves out
  // those writes, so it is broken if any of them is ever read.
  bool adopt_backup();

  // It leaves every node stopped.
  Backup back_up();
  bool leave_a_future();
  // Checks whether an array is shared, and then shares it.
  bool share(std::optional<bool> was_shared);
  // Starts the nodes in any order, and kills some on the way.
  void start_fitfully(const Backup& backup);
  void expect_none_to_serve(const Backup& backup, Duration span);

  Workload& workload_;
  World& world_;
  Random& random_;
  Ledger& ledger_;
  Cluster& cluster_;
  Audit& audit_;
};

}  // namespace tarn::sim
