#include "store/catalog/planner.hpp"

#include <gmock/gmock.h>

#include "catalog/sample_maps.hpp"
#include "placement/slices.hpp"
#include "store/catalog/reshaper.hpp"
#include "store/replication/membership.hpp"

#include <cmath>
#include <span>

namespace tarn::catalog {
namespace {

using testing::AllOf;
using testing::Each;
using testing::ElementsAre;
using testing::Ge;
using testing::IsEmpty;
using testing::Le;
using testing::Pair;
using Kind = replication::MembershipChange::Kind;

Roster roster_of(const std::vector<int>& nodes, int racks = 1) {
  Roster roster;
  roster.found(*first_map(members_of(nodes, racks)));
  return roster;
}

Health away(std::uint32_t node) { return {{NodeId{node}}, {NodeId{node}}}; }

void expect_within_limits(const ClusterMap& map, const Moves& moves) {
  std::map<NodeId, int> to;
  std::map<NodeId, int> from;
  for (const auto& [group, replicas] : moves) {
    if (!map.last_tier().contains(group)) continue;
    for (const NodeId node : replicas) {
      if (std::ranges::count(replicas_of(map, group), node) > 0) continue;
      ++to[node];
      for (const NodeId holder : replicas_of(map, group)) ++from[holder];
    }
  }
  EXPECT_THAT(to, Each(Pair(testing::_, Le(kCopiesToANode))));
  // The last repair that starts may be of two replicas.
  EXPECT_THAT(from, Each(Pair(testing::_, Le(kCopiesFromANode + 1))));
}

// Carries out plans until there are none, and gives how many moves that took.
std::size_t settle(Roster& roster, const Health& health = {}) {
  for (std::size_t total = 0;;) {
    const Moves moves = plan_moves(roster.map(), health);
    if (moves.empty()) return total;
    expect_within_limits(roster.map(), moves);
    roster.start(roster.map().version, moves);
    for (const auto& [group, replicas] : moves) roster.finish(group, replicas);
    expect_machines_apart(roster.map());
    total += moves.size();
  }
}

TEST(Planner, LeavesAHealthyClusterAndABriefAbsenceAlone) {
  const Roster roster = roster_of({8, 8, 8, 8});
  EXPECT_THAT(plan_moves(roster.map(), {}), IsEmpty());
  EXPECT_THAT(plan_moves(roster.map(), {.silent = {NodeId{3}}}), IsEmpty());
}

TEST(Planner, ReplacesANodeThatStaysAwayAndRefillsItOnItsReturn) {
  Roster roster = roster_of({8, 8, 8, 8});
  EXPECT_EQ(settle(roster, away(0)), 6 + 1);  // It was in the catalog too.
  EXPECT_FALSE(replica_counts(roster.map()).contains(NodeId{0}));
  settle(roster);
  EXPECT_THAT(replica_counts(roster.map()), Each(Pair(testing::_, 6)));
}

TEST(Planner, KeepsRacksApartInARepair) {
  Roster roster = roster_of(std::vector(9, 1), 3);
  settle(roster, away(4));
  for (const auto& replicas : roster.map().groups) {
    EXPECT_EQ(spread(roster.map(), replicas, &Member::rack), 3);
  }
}

TEST(Planner, WaitsWhenNoThirdMachineIsLeft) {
  EXPECT_THAT(plan_moves(roster_of({2, 2, 1}).map(), away(4)), IsEmpty());
}

TEST(Planner, RedirectsAMoveWhoseTargetStaysAway) {
  Roster roster = roster_of(std::vector(6, 1));
  roster.start(1, {{GroupId{0}, {NodeId{0}, NodeId{1}, NodeId{4}}}});
  const Moves moves = plan_moves(roster.map(), away(4));
  EXPECT_THAT(moves.at(GroupId{0}), ElementsAre(NodeId{0}, NodeId{1}, testing::Ne(NodeId{4})));
}

TEST(Planner, GivesUpBalancingOntoAFullNode) {
  Roster roster = roster_of(std::vector(6, 1));
  const std::vector<NodeId> present = roster.map().groups[0];
  NodeId other{};
  while (std::ranges::count(present, other) > 0) other = NodeId{number(other) + 1};
  roster.start(1, {{GroupId{0}, {present[0], present[1], other}}});
  EXPECT_THAT(plan_moves(roster.map(), {.full = {other}}), ElementsAre(Pair(GroupId{0}, present)));
}

TEST(Planner, RepairsOntoFullNodesIfThereAreNoOthers) {
  Health health = away(0);
  health.full = {NodeId{1}, NodeId{2}, NodeId{3}};
  Roster roster = roster_of(std::vector(4, 1));
  settle(roster, health);
  EXPECT_FALSE(replica_counts(roster.map()).contains(NodeId{0}));
}

TEST(Planner, FillsNoDiskForARepairThatCannotEnd) {
  const ClusterMap map = roster_of(std::vector(4, 1)).map();
  const auto with_room = [&](std::uint64_t room) {
    Usages usages;
    for (std::uint32_t group = 0; group < map.groups.size(); ++group) {
      for (const NodeId node : map.groups[group]) {
        usages.try_emplace(node, storage::Usage{.room = room, .margin = 60});
        usages[node].bytes[GroupId{group}] = 100;
      }
    }
    usages.erase(NodeId{0});
    return usages;
  };
  EXPECT_EQ(room_lacking(map, with_room(260), {NodeId{0}}), 0);
  EXPECT_EQ(room_lacking(map, with_room(200), {NodeId{0}}), 120);
  EXPECT_EQ(room_lacking(map, with_room(50), {NodeId{0}}), 550);
  for (const auto& [room, copies] : {std::pair(150, 0), {170, 0}, {200, 3}}) {
    Moves moves = plan_moves(map, away(0), false, with_room(room));
    moves.erase(kCatalogGroup);
    EXPECT_EQ(moves.size(), copies);
  }
}

TEST(Planner, StartsARepairWhileBalancingIsUnderWay) {
  Roster roster = roster_of(std::vector(16, 1));
  ASSERT_TRUE(roster.change({member_on(16, 16)}).ok());
  roster.start(roster.map().version, plan_moves(roster.map(), {}));
  ASSERT_EQ(roster.map().moves.size(), kCopiesToANode);
  EXPECT_THAT(plan_moves(roster.map(), away(3)), testing::Not(IsEmpty()));
}

TEST(Planner, GivesNewNodesTheirPartOfReplicasAndLeaders) {
  const std::vector<std::pair<int, int>> growths{{3, 6},   {8, 9},   {8, 16},  {16, 24},
                                                 {16, 32}, {16, 40}, {60, 120}};
  for (const auto& [founders, nodes] : growths) {
    for (const bool one_at_a_time : {false, true}) {
      SCOPED_TRACE(testing::Message() << founders << " to " << nodes << ", " << one_at_a_time);
      Roster roster = roster_of(std::vector(founders, 1));
      for (int node = founders; node < nodes; ++node) {
        ASSERT_TRUE(roster.change({member_on(node, node)}).ok());
        if (one_at_a_time) settle(roster);
      }
      settle(roster);
      std::map<NodeId, int> replicas = replica_counts(roster.map());
      std::map<NodeId, int> leaders;
      for (const auto& holders : roster.map().groups) ++leaders[holders.front()];
      const auto part_of = [count = nodes](int all) {
        return AllOf(Ge(all / count), Le((all + count - 1) / count));
      };
      for (const Member& member : roster.map().members) {
        EXPECT_THAT(replicas[member.id], part_of(6 * founders));
        EXPECT_THAT(leaders[member.id], part_of(2 * founders));
      }
    }
  }
}

void split_if_due(Roster& roster) {
  if (const std::uint32_t children = children_wanted(roster.map()); children > 1)
    roster.split(roster.map().version, children);
  for (const GroupId group : std::set(roster.map().splits.under_way)) roster.finish_split(group);
}

// A loss has resumed it there, and the map can't reach it until that move has ended.
TEST(Planner, LetsTheMapFollowARetiredGroupToOtherNodes) {
  Roster roster = roster_of(std::vector(3, 1));
  for (int node = 3; node < 12; ++node) ASSERT_TRUE(roster.change({member_on(node, node)}).ok());
  split_if_due(roster);
  settle(roster);
  std::vector<NodeId> elsewhere;
  for (const Member& member : roster.map().members) {
    if (elsewhere.size() < 3 && std::ranges::count(roster.map().groups[0], member.id) == 0)
      elsewhere.push_back(member.id);
  }
  for (const auto& heir : std::span(roster.map().groups).subspan(6, 4))
    ASSERT_FALSE(std::ranges::is_permutation(heir, elsewhere));
  roster.start(roster.map().version, {{GroupId{0}, elsewhere}});
  EXPECT_FALSE(plan_moves(roster.map(), {}).contains(GroupId{0}));
}

std::span<const std::vector<NodeId>> last_tier_of(const ClusterMap& map) {
  return std::span(map.groups).subspan(map.last_tier().first);
}

// The part of all pairs of nodes whose loss would stop some group.
double fatal_pairs(const ClusterMap& map) {
  std::set<std::pair<NodeId, NodeId>> pairs;
  for (const std::vector<NodeId>& replicas : map.groups) {
    for (const NodeId one : replicas) {
      for (const NodeId other : replicas)
        if (one != other) pairs.emplace(one, other);
    }
  }
  const std::size_t nodes = map.members.size();
  return static_cast<double>(pairs.size()) / static_cast<double>(nodes * (nodes - 1));
}

// How much longer loops take without the node that is missed most.
double dearest_loss(const ClusterMap& map) {
  const auto groups = last_tier_of(map);
  std::vector<NodeId> leaders(groups.size());
  std::ranges::transform(groups, leaders.begin(), [](const auto& nodes) { return nodes.front(); });
  double dearest = 0;
  for (const Member& lost : map.members) {
    const placement::SpeedOf speed = [&](NodeId node) { return node == lost.id ? 0 : 1; };
    const auto homes = placement::choose_homes(leaders, groups, leaders, speed);
    dearest =
        std::max(dearest, time_on(placement::spread(homes, groups, {}, speed), groups, speed));
  }
  return dearest;
}

TEST(Planner, SpreadsAClusterThatHasGrownOverAllItsNodes) {
  for (const std::vector<int>& sizes : {std::vector{12},
                                        {16},
                                        {48},
                                        {12, 24, 30, 42, 48},
                                        {4, 5, 6, 7, 8, 9, 10, 11, 12},
                                        {12, 48, 100, 400},
                                        {400}}) {
    Roster roster = roster_of(std::vector(3, 1));
    int nodes = 3;
    for (const int size : sizes) {
      SCOPED_TRACE(size);
      for (; nodes < size; ++nodes) ASSERT_TRUE(roster.change({member_on(nodes, nodes)}).ok());
      split_if_due(roster);
      settle(roster);
      std::map<NodeId, int> leads;
      std::map<NodeId, int> replicas;
      for (const auto& holders : last_tier_of(roster.map())) {
        ++leads[holders.front()];
        for (const NodeId node : holders) ++replicas[node];
      }
      const double mean = static_cast<double>(roster.map().last_tier().count) / nodes;
      EXPECT_EQ(leads.size(), nodes);
      EXPECT_THAT(leads, Each(Pair(testing::_, AllOf(Ge(std::floor(mean)), Le(1.25 * mean)))));
      EXPECT_THAT(replicas, Each(Pair(testing::_, Le(std::ceil(3 * mean)))));
      if (nodes >= 12) {
        EXPECT_LT(dearest_loss(roster.map()), 1.1);
      }
    }
    if (nodes == 400) {
      EXPECT_LT(fatal_pairs(roster.map()), 0.03);
    }
  }
}

TEST(Planner, KeepsFewFatalPairsInAClusterThatHasGrownOverRacks) {
  Roster roster = roster_of(std::vector(3, 1), 10);
  int nodes = 3;
  for (const int size : {12, 48, 100, 200, 300, 400}) {
    for (; nodes < size; ++nodes) ASSERT_TRUE(roster.change({member_on(nodes, nodes, 10)}).ok());
    split_if_due(roster);
    settle(roster);
  }
  EXPECT_LT(fatal_pairs(roster.map()), 0.03);
}

TEST(Planner, MovesNoGroupWhileItSplits) {
  Roster roster = roster_of(std::vector(4, 1));
  roster.split(roster.map().version, 2);
  roster.finish_split(GroupId{0});
  for (const auto& [group, replicas] : plan_moves(roster.map(), away(0), false))
    EXPECT_THAT(group, testing::AnyOf(kCatalogGroup, GroupId{0}, GroupId{8}, GroupId{9}));
}

TEST(Planner, RebuildsARackOnAllTheOthersAtOnce) {
  const Roster roster = roster_of(std::vector(400, 1), 10);
  Health health;
  for (const Member& member : roster.map().members) {
    if (member.rack == roster.map().members.front().rack) health.away.insert(member.id);
  }
  health.silent = health.away;
  EXPECT_GE(plan_moves(roster.map(), health).size(), 40 * 6);
}

TEST(Planner, PlacesReplicasByDiskAndLeadsByThreads) {
  Roster roster = roster_of(std::vector(12, 1));
  Health health;
  for (std::uint32_t node = 0; node < 12; ++node)
    health.capacities[NodeId{node}] = {node < 2 ? 100U : node < 4 ? 2000U : 1000U + node, 8};
  health.capacities[NodeId{11}].threads = 24;
  settle(roster, health);
  double fullest = 0;
  for (const auto& [node, count] : replica_counts(roster.map()))
    fullest = std::max(fullest, count / static_cast<double>(health.capacities[node].disk_bytes));
  EXPECT_GT(72 / fullest / (2 * 100 + 2 * 2000 + 8 * 1000), 0.85);
  EXPECT_GE(std::ranges::count(roster.map().groups, NodeId{11}, [](auto& g) { return g[0]; }), 5);
}

TEST(Planner, DrainsNodesUntilTheCatalogMustShrink) {
  Roster roster = roster_of(std::vector(7, 1));
  for (const std::uint32_t node : {0, 1, 2, 3}) {
    ASSERT_TRUE(roster.change({.drain = NodeId{node}}).ok());
    settle(roster);
    EXPECT_EQ(find_member(roster.map(), NodeId{node}), nullptr);
  }
  EXPECT_EQ(roster.map().catalog.size(), 3);
  EXPECT_EQ(roster.change({.drain = NodeId{4}}).code, Code::kInvalid);
}

TEST(Roster, RefusesChangesThatMakeNoSense) {
  Roster roster = roster_of({3});
  EXPECT_EQ(roster.change({member_on(2, 0)}).code, Code::kExists);
  EXPECT_EQ(roster.change({member_on(3, 1)}).code, Code::kInvalid);
  EXPECT_EQ(roster.change({.drain = NodeId{9}}).code, Code::kNotFound);
  EXPECT_EQ(roster.map().version, 1);
}

TEST(Roster, IgnoresAPlanForAnOlderMap) {
  Roster roster = roster_of({4});
  ASSERT_TRUE(roster.change({.drain = NodeId{3}}).ok());
  roster.start(1, {{GroupId{0}, {NodeId{0}, NodeId{1}, NodeId{3}}}});
  EXPECT_THAT(roster.map().moves, IsEmpty());
}

// The kinds of the changes that replace the last of three voters with `heir`.
std::vector<Kind> steps_to(const ClusterMap& map, std::vector<NodeId> voters, NodeId heir) {
  const std::vector<NodeId> wanted{voters[0], voters[1], heir};
  replication::Membership members{std::move(voters)};
  std::vector<Kind> kinds;
  while (const auto change = next_change(map, members, wanted)) {
    members = *replication::changed(members, *change);
    EXPECT_GE(members.voters.size(), 3);
    for (const Member& lost : map.members) {
      const auto survives = [&](NodeId node) {
        return find_member(map, node)->machine != lost.machine;
      };
      EXPECT_TRUE(replication::most_voters(members, survives));
    }
    kinds.push_back(change->kind);
  }
  return kinds;
}

TEST(Reshaper, EveryStepSurvivesTheLossOfAnyMachine) {
  const ClusterMap map = *first_map(members_of({1, 1, 2, 1}));
  const std::vector voters{NodeId{0}, NodeId{1}, NodeId{2}};
  EXPECT_THAT(steps_to(map, voters, NodeId{4}),
              ElementsAre(Kind::kAddLearner, Kind::kPromote, Kind::kRemove));
  EXPECT_THAT(steps_to(map, voters, NodeId{3}),
              ElementsAre(Kind::kAddLearner, Kind::kSwap, Kind::kRemove));
}

TEST(Reshaper, NoStepOfAnyMoveBetweenThreeRacksHasAMajorityInOne) {
  ClusterMap map;
  for (std::uint32_t node = 0; node < 8; ++node)
    map.members.push_back(
        {.id = NodeId{node}, .machine = std::to_string(node), .rack = std::to_string(node / 2)});
  for (std::uint32_t choice = 0; choice < 8 * 8 * 8; ++choice) {
    const std::vector wanted{NodeId{choice % 8}, NodeId{choice / 8 % 8}, NodeId{choice / 64}};
    if (std::set{choice % 8 / 2, choice / 16 % 4, choice / 128}.size() < 3) continue;
    replication::Membership members{{NodeId{0}, NodeId{2}, NodeId{4}}};
    while (const auto change = next_change(map, members, wanted)) {
      members = *replication::changed(members, *change);
      for (std::uint32_t rack = 0; rack < 4; ++rack) {
        const auto survives = [&](NodeId node) { return number(node) / 2 != rack; };
        ASSERT_TRUE(replication::most_voters(members, survives)) << choice;
      }
    }
  }
}

TEST(Roster, TakesAddedMachinesAwayTogetherUnlessTheyHoldAReplica) {
  for (const bool holds : {false, true}) {
    Roster roster = roster_of({3});
    const std::vector<Member> added{{.id = NodeId{3}, .machine = "x"},
                                    {.id = NodeId{4}, .machine = "y"}};
    ASSERT_TRUE(roster.change({.more = {added}}).ok());
    if (holds)
      roster.start(roster.map().version, {{GroupId{0}, {NodeId{0}, NodeId{1}, NodeId{3}}}});
    EXPECT_FALSE(roster.change({.drain = NodeId{4}}).ok());
    EXPECT_EQ(roster.change({.more_drained = {{NodeId{3}, NodeId{4}}}}).ok(), !holds);
    EXPECT_EQ(on_one_machine(roster.map()), !holds);
  }
}

}  // namespace
}  // namespace tarn::catalog
