#include "files/tiles.hpp"

#include <gtest/gtest.h>

#include <random>

namespace tarn::files {
namespace {

TEST(Tiles, CoverTheArrayOnceInBoundedMemory) {
  std::mt19937 random(1);
  const auto up_to = [&](Index most) { return static_cast<Index>(1 + random() % most); };
  for (int trial = 0; trial < 300; ++trial) {
    const Shape extents = {up_to(400), up_to(1000), up_to(2000)};
    const Shape block = {up_to(32), up_to(64), up_to(64)};
    const Shape chunk = {up_to(trial % 2 == 0 ? 1 : 400), up_to(1000), up_to(2000)};
    const Tiling tiling = plan_tiles(extents, block, chunk, sizeof(double));
    Index covered = 0;
    for (const Region& tile : tiling.tiles) {
      const Index count = dynamic::count_of(tile.extents);
      ASSERT_LE(count * sizeof(double) * tiling.at_once, std::size_t{256} << 20);
      ASSERT_EQ(dynamic::intersection(tile, dynamic::whole(extents)).extents, tile.extents);
      covered += count;
    }
    ASSERT_EQ(covered, dynamic::count_of(extents));
  }
}

TEST(Tiles, KeepEachMapOfAFileWhole) {
  for (const Region& tile : plan_tiles({744, 721, 1440}, {32, 64, 64}, {1, 721, 1440}, 4).tiles)
    ASSERT_EQ(tile.extents, (Shape{tile.extents[0], 721, 1440}));
}

TEST(Tiles, AreWholeBlocksWhenBlocksAreTheChunks) {
  const Shape block = {32, 64, 64};
  for (const Region& tile : plan_tiles({744, 721, 1440}, block, block, 8).tiles)
    for (int axis = 0; axis < 3; ++axis) ASSERT_EQ(tile.first[axis] % block[axis], 0);
}

}  // namespace
}  // namespace tarn::files
