#include "worker/workspace/patch_budget.hpp"

#include <gtest/gtest.h>

namespace tarn::workspace {
namespace {

TEST(PatchBudget, BlocksWithFewChangesKeepAShareOnceOthersHaveTakenTheRoom) {
  constexpr GroupId kGroup{3};
  PatchRoom room;
  room.learn({{kGroup, 1000}});
  PatchBudget budget(room);
  for (int block = 0; block < 100; ++block) budget.add_block(1, kGroup);
  budget.resize(1, kGroup, 0, 600);
  EXPECT_EQ(budget.limit(1, kGroup, 600), 1000);
  EXPECT_EQ(budget.limit(1, kGroup, 0), 400);
  budget.resize(1, kGroup, 0, 400);
  EXPECT_EQ(budget.limit(1, kGroup, 0), 5);
  EXPECT_EQ(budget.limit(2, kGroup, 0), 1000);
  EXPECT_EQ(budget.limit(1, GroupId{4}, 0), PatchRoom::kMost);
  budget.resize(1, kGroup, 600, 0);
  EXPECT_EQ(budget.limit(1, kGroup, 0), 600);
}

}  // namespace
}  // namespace tarn::workspace
