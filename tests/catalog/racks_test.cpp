// The planner among racks, on chosen and on drawn topologies.
#include "store/catalog/racks.hpp"

#include <gmock/gmock.h>

#include <random>

#include "catalog/sample_maps.hpp"
#include "store/catalog/planner.hpp"

namespace tarn::catalog {
namespace {

// Machines of one node each, whose moves end at once.
class Hall {
 public:
  explicit Hall(const std::vector<int>& machines_by_rack) {
    std::vector<Member> members;
    for (std::size_t rack = 0; rack < machines_by_rack.size(); ++rack) {
      for (int k = 0; k < machines_by_rack[rack]; ++k) members.push_back(next_member(rack));
    }
    roster_.found(*first_map(members));
  }

  const ClusterMap& map() const { return roster_.map(); }
  Health& health() { return health_; }

  void add(std::size_t rack, int machines = 1) {
    for (; machines > 0; --machines) EXPECT_TRUE(roster_.change({next_member(rack)}).ok());
  }
  void drain(NodeId node) { std::ignore = roster_.change({.drain = node}); }
  void lose(std::size_t rack) {
    for (const Member& member : map().members) {
      if (member.rack == std::to_string(rack)) health_.away.insert(member.id);
    }
    health_.silent = health_.away;
  }

  // Ends one move at a time, so that plans are also made beside others. Gives how many there were.
  std::size_t settle() {
    const std::size_t most = 8 * (map().groups.size() + 1);
    for (std::size_t moves = 0; moves < most; ++moves) {
      roster_.start(map().version, plan_moves(map(), health_));
      if (map().moves.empty()) return moves;
      const auto [group, replicas] = *map().moves.rbegin();
      roster_.finish(group, replicas);
    }
    ADD_FAILURE() << "the moves don't end";
    return most;
  }

  void expect_spread_and_balanced() const {
    expect_machines_apart(map());
    EXPECT_THAT(crowded_groups(map()), testing::IsEmpty());
    for (const GroupId group : all_groups(map())) {
      const std::vector<NodeId>& replicas = replicas_of(map(), group);
      EXPECT_EQ(spread(map(), replicas, &Member::rack),
                std::min(count_racks(map()), replicas.size()));
    }
    std::map<NodeId, int> counts = replica_counts(map());
    std::map<std::string, std::set<int>> loads;
    for (const Member& member : map().members) loads[member.rack].insert(counts[member.id]);
    for (const auto& [rack, held] : loads) EXPECT_LE(*held.rbegin() - *held.begin(), 1) << rack;
  }

  double share_of_pairs_that_stop_a_group() const {
    std::set<std::pair<NodeId, NodeId>> pairs;
    for (const std::vector<NodeId>& replicas : map().groups) {
      for (std::size_t k = 0; k < kReplicas; ++k)
        pairs.insert(std::minmax(replicas[k], replicas[(k + 1) % kReplicas]));
    }
    const auto nodes = static_cast<double>(map().members.size());
    return static_cast<double>(2 * pairs.size()) / nodes / (nodes - 1);
  }

 private:
  Member next_member(std::size_t rack) {
    const std::uint32_t id = members_made_++;
    return {.id = NodeId{id}, .machine = std::to_string(id), .rack = std::to_string(rack)};
  }

  Roster roster_;
  Health health_;
  std::uint32_t members_made_ = 0;
};

TEST(Racks, OneThatReturnsGetsAReplicaOfEveryGroupAgain) {
  Hall hall({6, 6, 6});
  EXPECT_EQ(hall.settle(), 0);
  hall.lose(1);
  hall.settle();
  EXPECT_EQ(crowded_groups(hall.map()).size(), 36 + 1);
  hall.health() = {};
  hall.settle();
  hall.expect_spread_and_balanced();
}

TEST(Racks, AddedOnesAreUsedByTheCatalogToo) {
  Hall hall({6});
  EXPECT_THAT(crowded_groups(hall.map()), testing::IsEmpty());
  for (const std::size_t rack : {1, 2}) {
    hall.add(rack, 6);
    EXPECT_EQ(crowded_groups(hall.map()).at(kCatalogGroup), "0");
    hall.settle();
    hall.expect_spread_and_balanced();
  }
}

TEST(Racks, TheCatalogShrinksOnlyIfFiveReplicasCannotOutlastOne) {
  Hall small({6, 1, 1});
  small.settle();
  small.expect_spread_and_balanced();
  EXPECT_EQ(small.map().catalog.size(), 3);

  Hall large({6, 2, 1});
  large.health() = {.silent = {NodeId{6}}, .away = {NodeId{6}}};
  large.settle();
  EXPECT_EQ(large.map().catalog.size(), 5);
}

TEST(Racks, NoDataMovesToOneThatIsSilentSlowOrFull) {
  for (const auto trouble : {&Health::silent, &Health::slow, &Health::full}) {
    Hall hall({2, 2});
    hall.settle();
    hall.add(2);
    (hall.health().*trouble).insert(NodeId{4});
    hall.settle();
    EXPECT_FALSE(replica_counts(hall.map()).contains(NodeId{4}));
  }
}

TEST(Racks, DrawnHistoriesEndSpreadAndBalanced) {
  for (unsigned seed = 0; seed < 150 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const auto below = [&](std::size_t limit) { return static_cast<int>(random() % limit); };
    std::vector<int> racks{3 + below(6)};
    for (int more = below(5); more > 0; --more) racks.push_back(1 + below(8));
    Hall hall(racks);
    for (int event = 0; event < 6; ++event) {
      const int kind = below(3);
      if (kind == 0) hall.add(below(6), 1 + below(6));
      if (kind == 1) hall.drain(hall.map().members[below(hall.map().members.size())].id);
      if (kind == 2) hall.lose(below(racks.size()));
      hall.settle();
      if (below(3) == 0) continue;
      hall.health() = {};
      hall.settle();
      hall.expect_spread_and_balanced();
    }
  }
}

TEST(Racks, FewPairsOf400MachinesStopAGroupAfterOneHasBeenAway) {
  Hall hall(std::vector(10, 40));
  hall.lose(3);
  hall.settle();
  hall.health() = {};
  hall.settle();
  hall.expect_spread_and_balanced();
  EXPECT_LT(hall.share_of_pairs_that_stop_a_group(), 0.03);
}

TEST(Racks, FewPairsOf400MachinesStopAGroupAfterEachOfThreeHasBeenAway) {
  Hall hall({134, 133, 133});
  for (const std::size_t rack : {0, 1, 2}) {
    hall.lose(rack);
    hall.settle();
    hall.health() = {};
    hall.settle();
    hall.expect_spread_and_balanced();
    EXPECT_LT(hall.share_of_pairs_that_stop_a_group(), 0.03);
  }
}

}  // namespace
}  // namespace tarn::catalog
