#include "base/layout/layout.hpp"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "base/layout/overlap.hpp"
#include "layout/listed_blocks.hpp"

namespace tarn::layout {
namespace {

class RandomLayout : public ::testing::Test {
 protected:
  Index below(Index limit) { return static_cast<Index>(random_() % limit); }

  Layout next_layout() {
    detail::AnyDomain domain{static_cast<int>(1 + below(kMaxRank)),
                             static_cast<Distribution>(below(3))};
    const bool chosen = below(4) > 0;
    domain.extents.fill(1);
    domain.block.fill(chosen ? 1 : 0);
    for (int axis = kMaxRank - domain.rank; axis < kMaxRank; ++axis) {
      domain.extents.at(axis) = below(std::array{9000, 120, 25, 12}.at(domain.rank - 1));
      if (chosen) domain.block.at(axis) = 1 + below(12);
    }
    return Layout(*plan(domain, 1 + below(20), 1 + below(4)));
  }

  Region region_in(const Layout& layout) {
    Region region;
    for (int axis = 0; axis < kMaxRank; ++axis) {
      const Index extent = layout.spec().extents.at(axis);
      region.first.at(axis) = below(std::max<Index>(extent, 1));
      region.extents.at(axis) = extent == 0 ? 0 : 1 + below(extent - region.first.at(axis));
    }
    return region;
  }

 private:
  std::mt19937_64 random_{1};
};

TEST_F(RandomLayout, GroupsShareOutEveryIndexOnce) {
  for (int round = 0; round < 400; ++round) {
    SCOPED_TRACE(round);
    const Layout layout = next_layout();
    std::vector<int> visits(layout.size());
    for (const GroupId group : layout.groups()) {
      const std::vector<BlockNumber> blocks = listed_blocks(layout, group);
      ASSERT_FALSE(blocks.empty());
      for (const BlockNumber block : blocks) {
        ASSERT_EQ(layout.group_of(block), group);
        const Lattice indices = layout.indices_of(block);
        for (Index position = 0; position < indices.size(); ++position) {
          const Point4 index = indices.at(position);
          const Place place = layout.place_of(index);
          ASSERT_EQ(place.block, block);
          ASSERT_LT(place.offset, layout.block_elements());
          ASSERT_EQ(layout.index_of(place), index);
          ++visits.at(layout.position_of(index));
        }
      }
    }
    ASSERT_EQ(std::ranges::count(visits, 1), layout.size());
  }
}

TEST_F(RandomLayout, TheBlocksAroundOneAreThoseOfItsGroupInOrder) {
  for (int round = 0; round < 100; ++round) {
    SCOPED_TRACE(round);
    const Layout layout = next_layout();
    for (const GroupId group : layout.groups()) {
      const std::vector<BlockNumber> all = listed_blocks(layout, group);
      for (Index k = 0; k < std::ssize(all); k += 1 + k / 8) {
        const std::vector expected(all.begin() + std::max<Index>(k - 1, 0),
                                   all.begin() + std::min(k + 4, std::ssize(all)));
        ASSERT_EQ(layout.blocks_around(all[k], 1, 3), expected);
      }
    }
  }
}

TEST_F(RandomLayout, ARegionIsCopiedOutOfJustItsBlocks) {
  for (int round = 0; round < 400; ++round) {
    SCOPED_TRACE(round);
    const Layout layout = next_layout();
    const Region region = region_in(layout);
    const Lattice indices{region.first, region.extents};
    std::vector<Index> copied(indices.size(), -1);
    std::vector<Index> contents(layout.block_elements());
    for (const BlockNumber block : layout.blocks_in(region)) {
      std::iota(contents.begin(), contents.end(), block * layout.block_elements());
      const Overlap overlap = overlap_of(layout, block, region);
      ASSERT_GT(overlap.size(), 0);
      copy(reinterpret_cast<std::byte*>(contents.data()), {layout.spec().block, overlap.in_block},
           reinterpret_cast<std::byte*>(copied.data()), {region.extents, overlap.in_region},
           sizeof(Index));
    }
    for (Index position = 0; position < indices.size(); ++position) {
      const Place place = layout.place_of(indices.at(position));
      ASSERT_EQ(copied[position], place.block * layout.block_elements() + place.offset);
    }
  }
}

TEST(Layout, DividesExactlyUpToTheLargestExtent) {
  constexpr Index kExtent = Index{1} << 43;
  for (const Index block : {4097, 100'003, (1 << 21) - 1, 1 << 21}) {
    const Layout layout(
        *plan({1, Distribution::block, {1, 1, 1, kExtent}, {1, 1, 1, block}}, 400, 4));
    const Index boundary = (kExtent - 1) / block * block;
    for (const Index index : {Index{0}, boundary - 1, boundary, kExtent - 1}) {
      const Place place = layout.place_of({0, 0, 0, index});
      EXPECT_EQ(place.block, index / block);
      EXPECT_EQ(place.offset, index % block);
    }
  }
}

TEST(Layout, GivesNoGroupMuchMoreThanItsShare) {
  const Layout layout(*plan({2, Distribution::block, {1, 1, 20'000, 40'000}}, 16, 2));
  ASSERT_EQ(layout.groups().size(), 32);
  for (const GroupId group : layout.groups())
    EXPECT_LT(listed_blocks(layout, group).size() * 32.0 / layout.block_count(), 1.15);
}

}  // namespace
}  // namespace tarn::layout
