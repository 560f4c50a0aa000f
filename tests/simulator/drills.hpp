// Mishaps that take several steps or several disks, and so can't strike among the other faults.
// Each begins and ends with a healthy cluster, and gives whether there has been no violation.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "simulator/audit.hpp"

namespace tarn::sim {

class Drills {
 public:
  Drills(Workload& workload, Cluster& cluster, Audit& audit);

  // Starts a new cluster's nodes in any order, and kills them at any point.
  void interrupt_first_start();
  // Runs one of the others, or none.
  bool run_some();

 private:
  using Images = std::map<NodeId, Disk::Image>;

  // All of a group's nodes start on empty folders, or on those of another founding, and then get
  // their own back in any order.
  bool start_on_wrong_folders();
  // A node is replaced on its own machine, and a voter or that machine fails at some step.
  bool fail_during_swap();
  // The catalog forgets a drain, an array and a key.
  bool take_catalog_back();
  bool accept_arrays();
  // The groups split for the first time, and a disk or a rack is lost at some step, or two disks
  // are full.
  bool fail_during_split();
  // Each added node has one of `racks`, or else its own.
  bool begin_split(const std::vector<std::string>& racks = {});
  void take_steps(unsigned most_doublings);
  bool lose_rack_in_split(NodeId voter);
  bool needs_no_loss();
  bool lose_disk_in_split(GroupId parent, const std::vector<NodeId>& voters);
  bool split_on_full_disks(const std::vector<NodeId>& voters);
  // A caller takes snapshots an array at a time, while a group has yet to hear of its last commit
  // and another caller commits.
  bool snapshot_in_parts();
  void delay_resolution(Caller& caller, const std::vector<Block>& blocks);

  // All must work with no operator while those nodes are down, and once they return, perhaps empty.
  bool do_without(const std::vector<NodeId>& failed);
  void restart_on(NodeId node, const Disk::Image& folder, bool own);
  Routine<> keep_reading(Caller& caller);
  // Gives the IDs that the catalog hands out for a new array and a new key.
  std::pair<ArrayId, catalog::User> draw_ids();
  bool watch_voters(Duration span);
  std::vector<NodeId> members() const;
  std::vector<NodeId> shuffled(std::vector<NodeId> nodes);
  store::Client& operators_client();
  bool change_members(const std::optional<catalog::Member>& add, std::optional<NodeId> drain);

  Workload& workload_;
  World& world_;
  Random& random_;
  Ledger& ledger_;
  Cluster& cluster_;
  Audit& audit_;
  bool reading_ = false;
};

}  // namespace tarn::sim
