// Layouts whose groups have split.
#include <gtest/gtest.h>

#include <algorithm>

#include "base/layout/layout.hpp"

namespace tarn::layout {
namespace {

TEST(SplitLayout, KeepsEachBlockInItsFamilyAndUsesEveryHeir) {
  for (const std::uint32_t shares : {3, 4, 12}) {
    const Layout first(*plan({.rank = 3, .extents = {1, 2, 18000, 36000}}, shares, 2));
    catalog::LayoutSpec spec = first.spec();
    for (int split = 1; split <= 4; ++split) {
      const Layout parents(spec);
      spec.groups_per_share *= 2;
      const Layout children(spec);
      std::uint64_t listed = 0;
      for (std::uint32_t group = 0; group < spec.group_count(); ++group) {
        std::uint64_t own = 0;
        for (const detail::Stretch& stretch : children.blocks_of(GroupId{group})) {
          for (Index k = 0; k < stretch.count; ++k, ++own) {
            const BlockNumber block = children.block_at(stretch.at(k));
            ASSERT_EQ(number(children.group_of(block)), group);
            ASSERT_EQ(number(parents.group_of(block)), group / 2);
          }
        }
        EXPECT_GT(own, 0U);
        EXPECT_LT(2 * own * spec.group_count(), 3 * first.block_count());
        listed += own;
      }
      EXPECT_EQ(listed, first.block_count());
    }
  }
}

}  // namespace
}  // namespace tarn::layout
