// Layouts whose groups have split.
#include <gtest/gtest.h>

#include <algorithm>
#include <set>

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

TEST(SplitLayout, CutsTheCellsOfAMapThatWasCutEqually) {
  for (const detail::AnyDomain& domain :
       {detail::AnyDomain{.rank = 3, .extents = {1, 365, 721, 1440}},
        detail::AnyDomain{.rank = 4, .extents = {20, 37, 361, 720}},
        detail::AnyDomain{.rank = 3, .extents = {1, 900, 1100, 24}},
        detail::AnyDomain{.rank = 2, .extents = {1, 1, 721, 1440}},
        detail::AnyDomain{.rank = 1, .extents = {1, 1, 1, 1'000'003}}}) {
    for (const std::uint32_t shares : {3, 4, 5, 7}) {
      catalog::LayoutSpec spec = *plan(domain, shares, 2);
      for (int split = 1; split <= 6; ++split) {
        // The parents' array is longer, which must not matter.
        catalog::LayoutSpec longer = spec;
        longer.set_length(3 * spec.length());
        const Layout parents(longer);
        spec.groups_per_share = longer.groups_per_share *= 2;
        for (const Layout& children : {Layout(spec), Layout(longer)}) {
          std::set<BlockNumber> listed;
          for (const GroupId group : children.groups()) {
            ASSERT_FALSE(children.blocks_of(group).empty());
            for (const detail::Stretch& stretch : children.blocks_of(group)) {
              for (Index k = 0; k < stretch.count; ++k) {
                const BlockNumber block = children.block_at(stretch.at(k));
                ASSERT_EQ(children.group_of(block), group);
                ASSERT_EQ(number(parents.group_of(block)), number(group) / 2);
                ASSERT_NE(children.slice_of(block), 0);
                ASSERT_TRUE(listed.insert(block).second);
              }
            }
          }
          ASSERT_EQ(listed.size(), children.block_count());
        }
      }
      EXPECT_GE(Layout(spec).groups().size(), domain.rank > 2 ? 12U : shares);
    }
  }
}

}  // namespace
}  // namespace tarn::layout
