// The default layout's promises: balance, alignment, spread, growth, and that it never changes.
#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "base/layout/layout.hpp"
#include "layout/listed_blocks.hpp"

namespace tarn::layout {
namespace {

using catalog::LayoutSpec;

constexpr std::uint32_t kGroupsPerShare = 2;

template <int Rank>
LayoutSpec planned(const Domain<Rank>& domain, std::uint32_t shares,
                   const std::vector<LayoutSpec>& others = {}) {
  return *plan(domain.erased(), shares, kGroupsPerShare, others);
}

GroupId group_at(const Layout& layout, const Point4& index) {
  return layout.group_of(layout.place_of(index).block);
}

std::vector<Index> blocks_by_share(const Layout& layout) {
  std::vector<Index> blocks(layout.spec().shares);
  for (const GroupId group : layout.groups())
    for (const detail::Stretch& stretch : layout.blocks_of(group))
      blocks.at(number(group) / kGroupsPerShare) += stretch.count;
  return blocks;
}

// `project` gives the index of `small` that goes with one of `large`.
void expect_together(const LayoutSpec& large, const LayoutSpec& small,
                     const std::function<Point4(const Point4&)>& project) {
  const Layout first(large);
  const Layout second(small);
  std::mt19937_64 random(1);
  for (int k = 0; k < 300; ++k) {
    const Point4 index =
        Lattice{.count = large.extents}.at(static_cast<Index>(random() % first.size()));
    ASSERT_EQ(group_at(first, index), group_at(second, project(index)))
        << first.text_of(index) << " of " << first.text_of(large.extents) << " on " << large.shares;
  }
}

Point4 last_two(const Point4& index) { return {0, 0, index[2], index[3]}; }

TEST(Deal, GivesEveryShareItsPartOfAnyLargeArrayWithinATenth) {
  std::mt19937_64 random(1);
  const auto between = [&](double least, double most) {
    return least * std::pow(most / least, std::uniform_real_distribution()(random));
  };
  for (int round = 0; round < 3000; ++round) {
    const auto shares = static_cast<std::uint32_t>(between(3, 500));
    detail::AnyDomain domain{.rank = 1 + round % kMaxRank, .extents = {1, 1, 1, 1}};
    double left = shares * between(1 << 16, 1 << 25);
    for (int a = kMaxRank - domain.rank; a < kMaxRank; ++a) {
      const double even = std::pow(left, 1.0 / (kMaxRank - a));
      domain.extents[a] = std::llround(a == kMaxRank - 1 ? left : 1 + even * between(0.05, 5));
      left = std::max(1.0, left / static_cast<double>(domain.extents[a]));
    }
    const Layout layout(*plan(domain, shares, kGroupsPerShare));
    SCOPED_TRACE(layout.text_of(domain.extents) + " on " + std::to_string(shares));
    const double mean = static_cast<double>(layout.block_count()) / shares;
    const auto [least, most] = std::ranges::minmax(blocks_by_share(layout));
    EXPECT_GE(least, 0.9 * mean - 1e-9);
    EXPECT_LE(most, 1.1 * mean + 1e-9);
    EXPECT_LE(layout.block_elements(), 1 << 17);
    EXPECT_GE(layout.block_elements(), 512);
  }
}

TEST(Deal, LeavesNoShareEmptyWhileThereAreEnoughBlocks) {
  for (std::uint32_t shares = 3; shares < 60; ++shares) {
    for (const Index side : {8, 9, 11}) {
      const auto domain = Domain{side * 10, side * 10}.distributed(Distribution::block, {10, 10});
      const auto [least, most] =
          std::ranges::minmax(blocks_by_share(Layout(planned(domain, shares))));
      EXPECT_GE(least, 1);
      EXPECT_LE(most, std::max(1.1 * side * side / shares, least + 1.0));
    }
  }
}

TEST(Deal, PutsAMapBesideItsCubeWhateverTheirOtherAxes) {
  for (const std::uint32_t shares : {3, 7, 16, 128, 400}) {
    const LayoutSpec map = planned(Domain{721, 1440}, shares);
    for (const Index days : {1, 12, 3650, 3651}) {
      expect_together(planned(Domain{days, 721, 1440}, shares), map, last_two);
      expect_together(planned(Domain{days, 37, 721, 1440}, shares), map, last_two);
    }
    expect_together(planned(Domain{721, 1440, 3}, shares), map, [](const Point4& index) {
      return Point4{0, 0, index[1], index[2]};
    });
    expect_together(planned(Domain{32, 245'760, 491'520}, shares),
                    planned(Domain{245'760, 491'520}, shares), last_two);
  }
}

TEST(Deal, PutsAMapBesideACubeThatHasItsTiles) {
  constexpr auto kBlock = Distribution::block;
  for (const std::uint32_t shares : {3, 16, 128})
    for (const Index days : {3650, 3651})
      expect_together(planned(Domain{days, 721, 1440}.distributed(kBlock, {365, 20, 30}), shares),
                      planned(Domain{721, 1440}.distributed(kBlock, {20, 30}), shares), last_two);
}

TEST(Deal, PutsAVectorBesideTheRowsOfATallMatrix) {
  expect_together(planned(Domain{30'000, 1700}, 8), planned(Domain{30'000}, 8),
                  [](const Point4& index) {
                    return Point4{0, 0, 0, index[2]};
                  });
}

TEST(Deal, FollowsALargerArrayThatHasItsAxesElsewhere) {
  const LayoutSpec sales = planned(Domain{3100, 170, 230}, 8);
  const LayoutSpec takings = planned(Domain{170, 230, 3100}, 8, {sales});
  expect_together(sales, takings, [](const Point4& index) {
    return Point4{0, index[2], index[3], index[1]};
  });
  EXPECT_EQ(planned(Domain{170, 230, 3100}, 8, {sales, takings}), takings);

  const LayoutSpec tiled =
      planned(Domain{365, 721, 1440}.distributed(Distribution::block, {365, 20, 30}), 8);
  expect_together(tiled, planned(Domain{721, 1440}, 8, {tiled}), last_two);
}

TEST(Deal, DoesNotFollowASmallerArrayNorOneOfAwkwardBlocks) {
  const Domain cube{30'000, 721, 1440};
  const LayoutSpec days = planned(Domain{30'000}, 8);
  const LayoutSpec maps = planned(cube.distributed(Distribution::block, {1, 721, 1440}), 8);
  EXPECT_EQ(planned(cube, 8, {days, maps}), planned(cube, 8));
  EXPECT_EQ(*plan_loop(cube.erased(), 8, kGroupsPerShare, std::array{days, maps}), maps);
}

TEST(Deal, ALoopOrANewArrayFollowsAStoredArrayThatHasNoDeal) {
  const Domain domain{721, 1440};
  const LayoutSpec stored{.rank = 2,
                          .extents = {1, 1, 721, 1440},
                          .block = {1, 1, 128, 128},
                          .grid = {1, 1, 2, 4},
                          .first_share = 5,
                          .shares = 8,
                          .groups_per_share = kGroupsPerShare};
  for (const Domain<2>& each : {domain, domain.distributed(Distribution::block, {128, 128})}) {
    EXPECT_EQ(*plan_loop(each.erased(), 8, kGroupsPerShare, {&stored, 1}), stored);
    EXPECT_EQ(planned(each, 8, {stored}), stored);
  }
}

TEST(Deal, SpreadsAnyLargeRegionOfAVastArrayOverAllShares) {
  constexpr Index kRows = 245'760;
  constexpr Index kColumns = 491'520;
  std::mt19937_64 random(1);
  for (const std::uint32_t shares : {16, 128, 400}) {
    const Layout layout(planned(Domain{32, kRows, kColumns}, shares));
    const Point4 corner{0, 0, static_cast<Index>(random() % (kRows / 2)),
                        static_cast<Index>(random() % (kColumns / 2))};
    const Lattice twentieth{corner, {1, 1, kRows / 4 / 128, kColumns / 5 / 128}, {1, 1, 128, 128}};
    std::vector<Index> loads(shares);
    for (Index k = 0; k < twentieth.size(); ++k)
      ++loads[number(group_at(layout, twentieth.at(k))) / kGroupsPerShare];
    EXPECT_LT(std::ranges::max(loads) * shares, 1.5 * twentieth.size());
  }
}

TEST(Deal, KeepsEachBlocksNumberAndGroupAsTheSlowestAxisGrows) {
  for (const LayoutSpec& small :
       {planned(Domain{40, 721, 1440}, 7), planned(Domain{900, 18, 36}, 7),
        planned(Domain{9000}, 7), planned(Domain{3000, 2500}, 7), planned(Domain{0, 50}, 7),
        planned(Domain{1, 50}, 7)}) {
    LayoutSpec large = small;
    Index& slowest = large.extents[kMaxRank - large.rank];
    slowest = 3 * slowest + 101;
    const Layout before(small);
    const Layout after(large);
    for (BlockNumber block = 0; block < before.block_count(); ++block) {
      ASSERT_EQ(after.indices_of(block).first, before.indices_of(block).first);
      ASSERT_EQ(after.group_of(block), before.group_of(block));
    }
    std::vector<int> visits(after.block_count());
    for (const GroupId group : after.groups()) {
      for (const BlockNumber block : listed_blocks(after, group)) {
        ASSERT_EQ(after.group_of(block), group);
        ++visits.at(block);
      }
    }
    EXPECT_EQ(std::ranges::count(visits, 1), std::ssize(visits));
  }
}

TEST(Deal, PutsAGrowingCubeBesideItsMapInLargeBlocks) {
  for (const std::uint32_t shares : {3, 16, 128}) {
    const LayoutSpec grown = *extended(planned(Domain{0, 721, 1440}.growing(), shares), 100);
    expect_together(grown, planned(Domain{721, 1440}, shares), last_two);
    EXPECT_EQ(grown.block[1], 1);
    EXPECT_LE(Layout(grown).block_count(), 100 * 6 * shares);
  }
}

TEST(Deal, OfManyRoundsListsEachBlockOnceAndInItsGroup) {
  std::mt19937_64 random(1);
  const auto from_one = [&](Index most) { return 1 + static_cast<Index>(random() % most); };
  for (int round = 0; round < 500; ++round) {
    LayoutSpec spec{.rank = kMaxRank,
                    .shares = static_cast<std::uint32_t>(from_one(9)),
                    .groups_per_share = static_cast<std::uint32_t>(from_one(3))};
    spec.first_share = from_one(spec.shares) - 1;
    spec.deal.run = from_one(30);
    for (int a = 0; a < kMaxRank; ++a) {
      spec.extents[a] = from_one(9);
      spec.deal.cell[a] = from_one(3) - 1;
      if (spec.deal.cell[a] > 0) spec.deal.cells[a] = divide_up(spec.extents[a], spec.deal.cell[a]);
      spec.deal.brick[a] = from_one(spec.deal.cells[a]);
    }
    const Layout layout(spec);
    std::vector<int> visits(layout.block_count());
    for (const GroupId group : layout.groups()) {
      for (const BlockNumber block : listed_blocks(layout, group)) {
        ASSERT_EQ(layout.group_of(block), group) << round;
        ASSERT_EQ(layout.blocks_around(block, 0, 0), std::vector{block}) << round;
        ++visits.at(block);
      }
    }
    ASSERT_EQ(std::ranges::count(visits, 1), std::ssize(visits)) << round;
  }
}

// Stored arrays depend on this arithmetic.
TEST(Deal, MapsBlocksToTheSameGroupsForEver) {
  const Layout layout({.rank = 2,
                       .extents = {1, 1, 7, 9},
                       .first_share = 1,
                       .shares = 3,
                       .groups_per_share = 2,
                       .deal = {{0, 0, 1, 2}, {1, 1, 5, 5}, {1, 1, 2, 1}, 4}});
  std::string groups;
  for (BlockNumber block = 0; block < layout.block_count(); ++block)
    groups += std::to_string(number(layout.group_of(block))) + (block % 9 == 8 ? " " : "");
  EXPECT_EQ(groups, "223344550 223344550 114455001 114455001 222233332 001122334 001122334 ");
}

TEST(Deal, DoesNotCrumbleBlocksToLieBesideOnesOfAPrimeSize) {
  detail::AnyDomain domain{1, Distribution::block, {1, 1, 1, 10'000'000}, {1, 1, 1, 208'333}};
  const catalog::LayoutSpec other = *plan(domain, 5, 2);
  domain.block = {};
  EXPECT_LT(Layout(*plan(domain, 5, 2, {&other, 1})).block_count(), 1000);
}

}  // namespace
}  // namespace tarn::layout
