#include "store/storage/free_space.hpp"

#include <gtest/gtest.h>

#include <random>

namespace tarn::storage {
namespace {

TEST(FreeSpace, ReusesTheSmallestGapThatFitsAndMergesNeighbours) {
  FreeSpace space;
  std::vector<Extent> taken;
  for (const std::uint64_t size : {5, 1, 3, 1, 2}) taken.push_back(space.take(size));
  space.give(taken[0]);
  space.give(taken[2]);
  EXPECT_EQ(space.take(3), taken[2]);
  space.give(taken[2]);
  space.give(taken[1]);
  EXPECT_EQ(space.take(9), (Extent{0, 9}));
  EXPECT_EQ(space.spare_bytes(), 0);
}

TEST(FreeSpace, ClaimsOnlyWhatIsInTheFileAndUnused) {
  FreeSpace space(10);
  EXPECT_TRUE(space.claim({2, 3}));
  EXPECT_FALSE(space.claim({4, 2}));
  EXPECT_FALSE(space.claim({8, 3}));
  EXPECT_FALSE(space.claim({~std::uint64_t{0}, 2}));
  EXPECT_EQ(space.spare_bytes(), 7);
}

TEST(FreeSpace, ShedsFromTheTop) {
  FreeSpace space(10);
  ASSERT_TRUE(space.claim({2, 3}));
  EXPECT_EQ(space.shed(3, 9), (std::vector<Extent>{{7, 3}}));
  EXPECT_EQ(space.file_size(), 7);
  EXPECT_EQ(space.shed(99, 9), (std::vector<Extent>{{5, 2}, {0, 2}}));
  EXPECT_EQ(space.file_size(), 5);
}

TEST(FreeSpace, StaysCompactUnderRandomReplacement) {
  std::mt19937_64 random(1);
  FreeSpace space;
  std::vector<Extent> live(1000);
  for (int step = 0; step < 200000; ++step) {
    Extent& extent = live[random() % live.size()];
    space.give(extent);
    extent = space.take(75 + random() % 100);
  }
  std::ranges::sort(live, {}, &Extent::offset);
  std::uint64_t used = 0;
  std::uint64_t end = 0;
  for (const Extent& extent : live) {
    ASSERT_GE(extent.offset, std::exchange(end, extent.end()));
    used += extent.size;
  }
  EXPECT_EQ(used + space.spare_bytes(), space.file_size());
  EXPECT_LT(space.file_size(), used * 5 / 4);
}

}  // namespace
}  // namespace tarn::storage
