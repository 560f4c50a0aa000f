#include "worker/launch/pieces.hpp"

#include <gtest/gtest.h>

#include <random>

namespace tarn::worker {
namespace {

// Blocks that are read ahead in any other order leave memory before they are used.
TEST(Pieces, ThatFollowASweepSayWhichBlocksComeNext) {
  constexpr std::uint32_t kHomes = 3;
  constexpr std::size_t kAhead = 6;
  const placement::HomeTable homes{.main = {NodeId{0}, NodeId{1}, NodeId{2}}};
  std::mt19937 random(1);
  for (int trial = 0; trial < 50; ++trial) {
    const auto side = [&] { return static_cast<Index>(4 * (4 + random() % 30)); };
    const catalog::LayoutSpec spec =
        *layout::plan({2, Distribution::block, {1, 1, side(), side()}, {1, 1, 4, 4}}, kHomes, 4);
    Pieces pieces(spec, homes, Pieces::Cut::kBlocks, NodeId{0}, 1);
    pieces.await_sweep();
    pieces.begin_sweep();
    // After that, the rest are in a list.
    if (trial % 2 == 1) pieces.give_blocks([](BlockNumber block) { return block % 5 == 0; });

    std::vector<BlockNumber> order;
    std::vector<std::vector<BlockNumber>> foretold;
    while (const std::optional<Piece> piece = pieces.next()) {
      if (!order.empty() && order.back() == piece->block) continue;
      order.push_back(*piece->block);
      foretold.push_back(pieces.upcoming(kAhead));
    }
    ASSERT_FALSE(order.empty());
    for (std::size_t k = 0; k < order.size(); ++k) {
      const auto next = std::span(order).subspan(k + 1);
      ASSERT_TRUE(std::ranges::equal(foretold[k], next.first(std::min(kAhead, next.size()))))
          << "trial " << trial << ", after block " << order[k];
    }
  }
}

}  // namespace
}  // namespace tarn::worker
