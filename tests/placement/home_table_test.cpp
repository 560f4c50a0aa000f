#include "placement/home_table.hpp"

#include <gtest/gtest.h>

#include <random>

namespace tarn::placement {
namespace {

constexpr std::uint32_t kHomes = 5;

HomeTable draw_table(std::mt19937& random) {
  const auto any_node = [&] { return NodeId{static_cast<std::uint32_t>(random() % kHomes)}; };
  HomeTable table;
  for (std::uint32_t group = 0; group < 2 * kHomes; ++group) {
    table.main.push_back(any_node());
    for (const layout::Slices slices : {0x000f, 0xfc00})
      if (random() % 3 == 0) table.apart.push_back({GroupId{group}, {any_node(), slices}});
  }
  return table;
}

TEST(HomeTable, StartsEachBlockOnItsHomeAndNowhereElse) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 200; ++trial) {
    const auto side = [&] { return static_cast<Index>(1 + random() % 40); };
    const Distribution distribution = trial % 4 == 0 ? Distribution::cyclic : Distribution::block;
    const layout::Layout layout(
        *layout::plan({2, distribution, {1, 1, 4 * side(), 4 * side()}, {1, 1, 4, 4}}, kHomes, 2));
    const HomeTable table = draw_table(random);
    std::vector<int> starts(layout.block_count());
    for (const NodeId node : table.nodes()) {
      for (const detail::Stretch& blocks : table.blocks_on(node, layout)) {
        for (Index k = 0; k < blocks.count; ++k) {
          const BlockNumber block = layout.block_at(blocks.at(k));
          ASSERT_EQ(table.home_of(layout, block), node);
          ++starts.at(block);
        }
      }
    }
    ASSERT_EQ(starts, std::vector(starts.size(), 1));
  }
}

TEST(HomeTable, NumbersALaterTiersGroupsOn) {
  HomeTable table{{NodeId{0}, NodeId{1}}};
  table.append({{NodeId{2}, NodeId{3}}, {{GroupId{1}, {NodeId{4}, 1}}}});
  EXPECT_EQ(table.home_of(GroupId{1}, 1), NodeId{1});
  EXPECT_EQ(table.home_of(GroupId{3}, 1), NodeId{4});
  EXPECT_EQ(table.home_of(GroupId{3}, 2), NodeId{3});
}

}  // namespace
}  // namespace tarn::placement
