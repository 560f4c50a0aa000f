// Seeded runs under every fault at once. TARN_SEEDS says how many, and TARN_SEED the first.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <cstdlib>
#include <set>

#include "replication/cluster.hpp"
#include "store/replication/membership.hpp"

namespace tarn::replication {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

ClusterPlan plan_for(std::uint64_t seed) {
  const std::uint32_t voters = seed % 3 == 0 ? 5 : 3;
  return {seed, voters + static_cast<std::uint32_t>(seed % 2) * 2, voters, 2, tiny_options()};
}

class FaultRun {
 public:
  explicit FaultRun(std::uint64_t seed)
      : plan_(plan_for(seed)), cluster_(plan_), backups_(plan_.nodes) {}

  void run() {
    ASSERT_TRUE(cluster_.settle());
    cluster_.world().offload_delay = std::chrono::microseconds(100 << random().below(8));
    keep_vouching();
    const double fault_rate = 0.01 * static_cast<double>(1U << random().below(4));
    for (int step = 0; step < 1500 && !testing::Test::HasFailure(); ++step) {
      work();
      if (random().chance(fault_rate)) inject();
      if (random().chance(0.01)) heal();
      cluster_.world().run_for(random().between(Duration{}, milliseconds(20)));
      for (std::uint32_t group = 0; group < plan_.groups; ++group) cluster_.leader(GroupId{group});
    }
    heal();
    ASSERT_TRUE(cluster_.settle(seconds(60))) << describe();
    for (std::uint32_t group = 0; group < plan_.groups; ++group) {
      EXPECT_TRUE(cluster_.write_within(seconds(10), GroupId{group}));
    }
  }

 private:
  sim::Random& random() { return cluster_.world().random(); }
  std::uint32_t any_node() { return static_cast<std::uint32_t>(random().below(plan_.nodes)); }

  void work() {
    const auto ignore = [](const Result<Nothing>&) {};
    const GroupId group{static_cast<std::uint32_t>(random().below(plan_.groups))};
    for (std::uint32_t node = 0; node < plan_.nodes; ++node) {
      if (!cluster_.up(node) || cluster_.process(node).paused()) continue;
      if (cluster_.host(node).leader_of(group) != NodeId{node}) continue;
      for (std::uint64_t left = random().below(4); left > 0; --left) {
        cluster_.propose(node, group, random().chance(0.05) ? 1000 : 20, ignore);
      }
      cluster_.read(node, group, ignore);
      if (random().chance(0.01)) {
        cluster_.host(node).transfer_leadership(group, NodeId{any_node()}, ignore);
      }
      if (plan_.nodes > plan_.voters && random().chance(0.1)) change_members(node, group);
    }
  }

  // The operator gives only a true word, and none while no disk is damaged.
  void keep_vouching() {
    cluster_.world().after(seconds(1), [this] { keep_vouching(); });
    for (std::uint32_t node = 0; node < plan_.nodes && !damaged_.empty(); ++node) {
      if (cluster_.up(node) && !cluster_.process(node).paused() && !damaged_.contains(node) &&
          std::ranges::any_of(cluster_.host(node).status(), &ReplicaStatus::awaits_operator))
        cluster_.host(node).force_recovery();
    }
  }

  void change_members(std::uint32_t node, GroupId group) {
    using Kind = MembershipChange::Kind;
    const MembershipChange change{static_cast<Kind>(random().below(5)), NodeId{any_node()},
                                  NodeId{any_node()}};
    if (change.kind == Kind::kRemove && cluster_.host(node).members(group).voters.size() <= 3)
      return;
    cluster_.host(node).change_membership(group, change, [](const Result<Nothing>&) {});
  }

  void inject() {
    const std::uint32_t node = any_node();
    sim::Network& network = cluster_.network();
    switch (random().below(12)) {
      case 0:
        network.loss = random().fraction() * 0.3;
        network.duplication = random().fraction() * 0.2;
        network.straggling = random().fraction() * 0.2;
        return;
      case 1:
        return cluster_.isolate(node);
      case 2:
        return cluster_.cut(node, any_node());
      case 3:
        if (cluster_.up(node)) cluster_.process(node).pause();
        return;
      case 4:
        if (!cluster_.disk(node).failed()) backups_[node] = cluster_.disk(node).image();
        return;
      case 5:
        if (cluster_.up(node)) cluster_.disk(node).stop_after(random().below(6), [] {});
        return;
      case 6:
        return cluster_.disk(node).set_capacity(0);
      case 7:
        for (std::uint32_t each = 0; each < plan_.nodes; ++each) restart(each);
        return;
      case 8:
        return restart(node);
      default:
        return damage(node);
    }
  }

  void restart(std::uint32_t node) {
    if (cluster_.up(node)) random().chance(0.5) ? cluster_.kill(node) : cluster_.cut_power(node);
    if (random().chance(0.8)) cluster_.start(node);
  }

  // No more disks are damaged at once than the promises allow.
  void damage(std::uint32_t node) {
    std::erase_if(damaged_, [this](std::uint32_t each) { return repaired(each); });

    const std::size_t most = plan_.nodes == 5 && plan_.voters == 5 ? 2 : 1;
    if (damaged_.size() >= most && !damaged_.contains(node)) return;
    damaged_.insert(node);
    if (cluster_.up(node)) cluster_.cut_power(node);
    const std::uint64_t kind = random().below(4);
    if (kind == 0) cluster_.disk(node).wipe();
    if (kind == 1) cluster_.disk(node).corrupt();
    if (kind >= 2) cluster_.disk(node).restore(backups_[node]);
    cluster_.start(node);
  }

  bool repaired(std::uint32_t node) {
    for (std::uint32_t number = 0; number < plan_.groups; ++number) {
      const GroupId group{number};
      if (cluster_.up(node) && cluster_.host(node).caught_up(group) &&
          cluster_.status(node, group)->is_whole)
        continue;
      const auto leader = cluster_.leader(group);
      if (!leader || !cluster_.settled(group) ||
          contains(cluster_.host(*leader).members(group).voters, NodeId{node})) {
        return false;
      }
    }
    return true;
  }

  void heal() {
    cluster_.network().heal();
    for (std::uint32_t node = 0; node < plan_.nodes; ++node) {
      sim::Disk& disk = cluster_.disk(node);
      disk.unlimit_capacity();
      if (cluster_.up(node) && disk.failed()) cluster_.cut_power(node);
      disk.stop_after(UINT64_MAX, [] {});
      cluster_.up(node) ? cluster_.process(node).resume() : cluster_.start(node);
    }
  }

  std::string describe() {
    std::string text;
    for (std::uint32_t node = 0; node < plan_.nodes; ++node) {
      for (const ReplicaStatus& replica : cluster_.host(node).status()) {
        text += fmt::format(
            "node {} group {}: role {}, term {}, applied {} of {}, voters {}, "
            "waiting for {}\n",
            node, number(replica.group), number(replica.role), replica.term, replica.applied_index,
            replica.last_index, names(replica.members.voters), names(replica.waiting_for));
      }
    }
    return text;
  }

  static std::string names(const std::vector<NodeId>& nodes) {
    std::string text;
    for (const NodeId node : nodes) text += std::to_string(number(node));
    return text;
  }

  ClusterPlan plan_;
  Cluster cluster_;
  std::vector<sim::Disk::Image> backups_;
  std::set<std::uint32_t> damaged_;
};

std::uint64_t setting(const char* name, std::uint64_t otherwise) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::stoull(text) : otherwise;
}

TEST(RandomFaults, ReplicasAgreeLoseNothingAndResume) {
  spdlog::set_level(spdlog::level::off);
  const std::uint64_t first = setting("TARN_SEED", 1);
  const std::uint64_t end = first + setting("TARN_SEEDS", 200);
  for (std::uint64_t seed = first; seed < end && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("TARN_SEED={}", seed));
    FaultRun(seed).run();
  }
}

}  // namespace
}  // namespace tarn::replication
