// What must hold once the faults have ended. Each step runs the world, notes any violation in the
// ledger, and gives whether there has been none.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "simulator/caller.hpp"
#include "simulator/cluster.hpp"

namespace tarn::sim {

class Audit {
 public:
  Audit(Workload& workload, Cluster& cluster);

  // Waits for a first leader of every group, and makes the workload's arrays and blocks.
  bool set_up();

  bool callers_finish(const std::vector<Caller*>& callers);
  bool cluster_recovers();
  // Settles every call in doubt, and puts a read of every cell in the history.
  bool everything_can_be_read();
  bool everything_can_be_written();
  bool replicas_agree();
  bool superseded_blobs_are_collected();
  // Cuts the power of every node at once, and empties one's disk.
  bool cluster_survives_disaster();
  bool removed_arrays_are_collected();

  // Meanwhile, nobody vouches for a replica that waits beside a lost log.
  void set_operator_away(bool is_away) { is_operator_away_ = is_away; }

 private:
  // Runs until `obstacle` is empty. It is a violation if that takes more than ample time.
  bool await(const char* goal, const std::function<std::string()>& obstacle);
  // Runs a routine in a new, strict caller.
  bool run(const char* goal, Routine<> (Audit::*routine)(Caller&));
  bool await_blobs_at_most(const std::vector<Block>& blocks);
  void recover_from_lost_node();
  void keep_vouching();

  Routine<> connect_and(Routine<> (Audit::*routine)(Caller&), Caller& caller);
  Routine<> create_arrays(Caller& caller);
  Routine<> read_everything(Caller& caller);
  Routine<> write_everything(Caller& caller);
  Routine<> compare_replicas(Caller& caller);
  Routine<> remove_scratch_arrays(Caller& caller);
  Routine<> remove_arrays(Caller& caller);

  Workload& workload_;
  World& world_;
  Ledger& ledger_;
  Cluster& cluster_;
  Process* operators_process_ = nullptr;
  std::map<NodeId, std::set<GroupId>> vouched_for_;  // Replicas that still wait.
  bool is_operator_away_ = false;
  bool has_emptied_a_disk_ = false;
};

}  // namespace tarn::sim
