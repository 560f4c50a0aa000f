// The slices of a group's blocks.
#include <gtest/gtest.h>

#include <bit>

#include "base/layout/layout.hpp"

namespace tarn::layout {
namespace {

TEST(Slices, ListEachBlockOnceAndAreAboutEqual) {
  const detail::AnyDomain large{.rank = 3, .extents = {1, 32, 5120, 10'240}};
  const detail::AnyDomain cut_equally{.rank = 3, .extents = {1, 3650, 721, 1440}};
  detail::AnyDomain cyclic = large;
  cyclic.distribution = Distribution::cyclic;
  catalog::LayoutSpec old = *plan(large, 3, 2);
  old.groups_per_share *= 4;
  for (const catalog::LayoutSpec& spec :
       {*plan(large, 12, 2), *plan(cut_equally, 48, 2), *plan(cyclic, 4, 2), old,
        *plan({.rank = 1, .extents = {1, 1, 1, 500'000'000}}, 5, 2)}) {
    const Layout layout(spec);
    std::uint64_t listed = 0;
    for (const Slices quarter : {0x000f, 0x00f0, 0x0f00, 0xf000}) {
      const std::uint64_t before = listed;
      for (const GroupId group : layout.groups()) {
        for (const detail::Stretch& stretch : layout.blocks_of(group, quarter)) {
          ASSERT_GT(stretch.count, 0);
          for (Index k = 0; k < stretch.count; ++k, ++listed) {
            const BlockNumber block = layout.block_at(stretch.at(k));
            ASSERT_EQ(layout.group_of(block), group);
            ASSERT_TRUE(std::has_single_bit<Slices>(layout.slice_of(block) & quarter));
          }
        }
      }
      EXPECT_NEAR(static_cast<double>(listed - before) / static_cast<double>(layout.block_count()),
                  0.25, 0.04);
    }
    EXPECT_EQ(listed, layout.block_count());
  }
}

TEST(Slices, StayAsAnArrayGrows) {
  for (const detail::AnyDomain& domain :
       {detail::AnyDomain{.rank = 3, .extents = {1, 256, 721, 1440}},
        detail::AnyDomain{.rank = 2, .extents = {1, 1, 1 << 16, 3000}},
        detail::AnyDomain{.rank = 1, .extents = {1, 1, 1, 1 << 28}}}) {
    catalog::LayoutSpec spec = *plan(domain, 48, 2);
    spec.set_length(spec.length() - spec.length() % spec.block[kMaxRank - spec.rank]);
    const Layout before(spec);
    const Layout after(*extended(before.spec(), 3 * before.spec().length()));
    for (BlockNumber block = 0; block < after.block_count(); ++block) {
      ASSERT_TRUE(std::has_single_bit(after.slice_of(block)));
      if (block >= before.block_count()) continue;
      ASSERT_EQ(before.slice_of(block), after.slice_of(block));
    }
  }
}

}  // namespace
}  // namespace tarn::layout
