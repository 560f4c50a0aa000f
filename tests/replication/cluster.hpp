// Hosts in a simulated world, with a state machine that checks the replicas against each other.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "simworld/world.hpp"
#include "store/replication/host.hpp"

namespace tarn::replication {

inline constexpr GroupId kGroup{0};

// What the replicas of a group have applied, between them.
struct Ledger {
  struct Applied {
    std::string entry;
    std::uint64_t digest = 0;  // Of this entry and all before it.
  };
  std::map<LogIndex, Applied> applied;
  LogIndex acknowledged = 0;  // The highest index that any proposer was told of.
  int restores = 0;
};

struct ClusterPlan {
  std::uint64_t seed = 1;
  std::uint32_t nodes = 3;
  std::uint32_t voters = 3;  // Group G starts on this many nodes, counting from node G.
  std::uint32_t groups = 1;
  HostOptions options;
};

// Thresholds so low that snapshots, full windows and new segments are common.
HostOptions tiny_options();

class Cluster {
 public:
  explicit Cluster(const ClusterPlan& plan = {});

  sim::World& world() { return world_; }
  sim::Network& network() { return world_.network(); }
  sim::Disk& disk(std::uint32_t node) { return *disks_.at(node); }
  sim::Process& process(std::uint32_t node) { return *world_.node(NodeId{node}); }
  bool up(std::uint32_t node) const { return hosts_.at(node) != nullptr; }
  Host& host(std::uint32_t node) { return *hosts_.at(node); }
  Ledger& ledger(GroupId group = kGroup) { return ledgers_[group]; }

  void start(std::uint32_t node);
  void kill(std::uint32_t node);
  void cut_power(std::uint32_t node);
  void isolate(std::uint32_t node) { network().isolate(sim::site_of(NodeId{node})); }
  void cut(std::uint32_t from, std::uint32_t to);
  void mend(std::uint32_t from, std::uint32_t to);

  std::optional<ReplicaStatus> status(std::uint32_t node, GroupId group = kGroup);
  // The one in the highest term.
  std::optional<std::uint32_t> leader(GroupId group = kGroup);
  // The first voter leads, and every member has caught up and applied all that it has.
  bool settled(GroupId group = kGroup);
  bool settle(Duration limit = std::chrono::seconds(10));

  // Each fails the test if it is given a wrong answer.
  void propose(std::uint32_t node, GroupId group, std::size_t size, Done<> done);
  void read(std::uint32_t node, GroupId group, Done<> done);

  Code write_at(std::uint32_t node, std::size_t size = 0);
  Code read_at(std::uint32_t node);
  Code change_at(std::uint32_t node, MembershipChange::Kind kind, std::uint32_t subject);
  // Tries every node's replica until one acknowledges a write.
  bool write_within(Duration limit, GroupId group = kGroup);

 private:
  ClusterPlan plan_;
  std::map<GroupId, Ledger> ledgers_;
  std::set<std::pair<std::uint32_t, GroupId>> founded_;  // A restart leaves these to the log.
  std::uint64_t proposals_ = 0;
  sim::World world_;
  std::vector<sim::Disk*> disks_;
  std::vector<Host*> hosts_;
};

}  // namespace tarn::replication
