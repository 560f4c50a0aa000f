// Strikes the cluster and its callers with the plan's faults, and undoes each after a while.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "simulator/caller.hpp"
#include "simulator/cluster.hpp"

namespace tarn::sim {

class Nemesis {
 public:
  Nemesis(Workload& workload, Cluster& cluster);

  // Starts the callers and the faults.
  void start();
  // Ends every fault, but for the loss of a node.
  void heal();

  // Those that are alive.
  const std::vector<Caller*>& callers() const { return callers_; }

  // Hears of each request as it is sent, so as to strike at the worst moments.
  void on_request(Process& sender, const net::Request& request);

 private:
  using Links = std::vector<std::pair<Site, Site>>;

  void strike_again();
  void strike(Fault fault);
  void strike_node(Fault fault, NodeId node);
  void strike_disk(Fault fault, NodeId node);
  void strike_network(Fault fault, NodeId node);
  void strike_caller(Fault fault);
  void change_members();
  void set_stage_and_grow();
  void grow();
  void strike_in_mid_split(NodeId node);
  void ask_for(const catalog::ChangeMembers& change);
  void put_to_sleep(NodeId node);
  // Gives the task that mends them.
  Task cut(const Links& links);
  Links partition_round(NodeId node);

  NodeId choose_victim();
  Site choose_site();
  // Calls `undo` after a random while, or on healing if that comes first.
  void later(Task undo);
  void later(Task undo, Duration delay);
  void restart_later(NodeId node);
  void pause(Process& process);
  void start_callers();
  void kill_caller(Process& process);

  Workload& workload_;
  World& world_;
  Random& random_;
  const Plan& plan_;
  Cluster& cluster_;
  std::vector<Caller*> callers_;
  std::map<std::uint64_t, Task> undos_;
  std::uint64_t undos_made_ = 0;
  std::vector<Disk::Image> backups_;  // Of the fragile node.
  std::optional<std::uint64_t> commit_messages_before_kill_;
  std::optional<std::uint64_t> split_messages_before_fault_;
  bool was_calm_at_growth_ = false;  // And no fault has struck since.
  bool crashes_as_split_begins_ = false;
  bool healed_ = false;
};

}  // namespace tarn::sim
