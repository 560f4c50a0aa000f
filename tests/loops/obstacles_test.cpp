// Which cuts leave a loop no way forward.
#include "caller/loops/obstacles.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace tarn::loops {
namespace {

Status seen_from(const std::vector<std::uint32_t>& side, std::uint32_t groups = 4) {
  catalog::ClusterMap map;
  std::map<GroupId, LogIndex> used;
  for (std::uint32_t k = 0; k < groups; ++k) {
    map.groups.push_back({NodeId{k}, NodeId{(k + 1) % 4}, NodeId{(k + 2) % 4}});
    used[GroupId{k}] = 1;
  }
  std::set<NodeId> nodes;
  for (const std::uint32_t node : side) nodes.insert(NodeId{node});
  return check_not_split(map, used, nodes);
}

TEST(Split, StopsALoopOnlyIfEachSideHasSomeOfItsGroups) {
  EXPECT_THAT(seen_from({0, 1}).message,
              ::testing::HasSubstr("node 0 can't reach node 2 or node 3"));
  EXPECT_TRUE(seen_from({0, 1}, 1).ok());
  EXPECT_TRUE(seen_from({2, 3}, 1).ok());
  EXPECT_TRUE(seen_from({0, 1, 2}).ok());
  EXPECT_TRUE(seen_from({3}).ok());
}

}  // namespace
}  // namespace tarn::loops
