#include <gmock/gmock.h>

#include <algorithm>

#include "catalog/sample_maps.hpp"

namespace tarn::catalog {
namespace {

using testing::Each;
using testing::HasSubstr;
using testing::Pair;

TEST(Placement, RefusesClustersThatCannotKeepThePromises) {
  EXPECT_THAT(first_map(members_of({2})).status().message, HasSubstr("2 nodes"));
  EXPECT_THAT(first_map(members_of({4, 4})).status().message, HasSubstr("two machines"));
  std::vector<Member> twins = members_of({1, 1, 1});
  twins.push_back(member_on(1, 3));
  EXPECT_THAT(first_map(twins).status().message, HasSubstr("node 1 is listed twice"));
}

TEST(Placement, EachNodeLeadsOneShareThatFailsOverToTwoNodes) {
  const ClusterMap map = *first_map(members_of({16}));
  EXPECT_TRUE(on_one_machine(map));
  ASSERT_EQ(map.groups.size(), 32);
  for (std::uint32_t node = 0; node < 16; ++node) {
    const auto& first = map.groups[2 * node];
    const auto& second = map.groups[2 * node + 1];
    EXPECT_EQ(first.front(), NodeId{node});
    EXPECT_EQ(second.front(), NodeId{node});
    EXPECT_NE(first[1], second[1]);
    EXPECT_EQ(std::set(first.begin(), first.end()).size(), kReplicas);
  }
}

TEST(Placement, EvenClustersGetEqualLoadsAndFourPeers) {
  for (const auto& [machines, nodes, racks] :
       {std::tuple{1, 1000, 1}, {3, 1, 1}, {4, 8, 1}, {4, 8, 2}, {9, 2, 3}, {400, 2, 10}}) {
    const ClusterMap map = *first_map(members_of(std::vector(machines, nodes), racks));
    EXPECT_THAT(replica_counts(map), Each(Pair(testing::_, 6)));
    std::map<NodeId, std::set<NodeId>> circles;
    for (const auto& replicas : map.groups) {
      for (const NodeId node : replicas) circles[node].insert(replicas.begin(), replicas.end());
      EXPECT_EQ(spread(map, replicas, &Member::rack), std::min(racks, 3));
    }
    for (const auto& [node, circle] : circles) EXPECT_LE(circle.size(), 1 + 4);
  }
}

TEST(Placement, UnevenMachinesStillHoldOneReplicaOfAGroup) {
  for (const auto& nodes : {std::vector{8, 1, 1}, {5, 4, 3, 2, 1}, {8, 8, 8, 1}}) {
    for (const int racks : {1, 2, 3}) expect_machines_apart(*first_map(members_of(nodes, racks)));
  }
}

TEST(Placement, TheCatalogHasFiveReplicasFromSevenMachines) {
  EXPECT_EQ(first_map(members_of({100}))->catalog.size(), 3);
  EXPECT_EQ(first_map(members_of(std::vector(6, 4)))->catalog.size(), 3);
  const ClusterMap large = *first_map(members_of(std::vector(7, 4)));
  EXPECT_EQ(spread(large, large.catalog, &Member::machine), 5);
}

TEST(Placement, TheOrderOfTheListDoesNotMatter) {
  std::vector<Member> members = members_of({3, 2, 4, 1}, 2);
  const Buffer forwards = wire::encode_flat(*first_map(members));
  std::ranges::reverse(members);
  EXPECT_EQ(wire::encode_flat(*first_map(members)), forwards);
}

}  // namespace
}  // namespace tarn::catalog
