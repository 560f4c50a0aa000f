// Queues give each record back once, through the disk too, and in the order of a sweep.
#include "worker/exchange/block_queues.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "samples.hpp"
#include "support/scratch.hpp"

namespace tarn::exchange {
namespace {

using ::testing::ElementsAre;

class Queues : public ::testing::Test {
 protected:
  static constexpr std::size_t kAllowance = 2 << 20;
  static constexpr std::uint64_t kBlocks = 24;

  void add_for(std::initializer_list<std::uint32_t> blocks, RecordType type = kReads) {
    RecordSorter sorter(type, blocks.size());
    for (const std::uint32_t block : blocks) add(sorter, block, 0);
    queues.add(batch_of(sorter, kBlocks), false);
  }

  std::vector<std::uint32_t> take(std::size_t slices = ~0U) {
    std::vector<std::uint32_t> blocks;
    for (std::optional<Slice> slice; blocks.size() < slices && (slice = queues.take(100));)
      blocks.push_back(slice->key.block);
    return blocks;
  }

  testing::Scratch scratch;
  workspace::Pager pager{{kAllowance, scratch.path()}};
  BlockQueues queues{pager};
};

TEST_F(Queues, HoldFourTimesTheAllowanceAndGiveEachRecordOnce) {
  constexpr std::size_t kMostLoose = kAllowance / 8;
  std::minstd_rand random(1);
  Contents given;
  Contents found;
  const auto take_one = [&] {
    std::optional<Slice> slice = queues.take(1 + random() % 8000);
    if (!slice || !slice->hold().ok()) return false;
    for (const Buffer& run : slice->loose)
      note(found, slice->key.type, slice->key.block, run.bytes());
    return true;
  };
  Word serial = 0;
  for (std::size_t bytes = 0; bytes < 4 * kAllowance;) {
    RecordSorter sorter({.slot = 1, .carried = static_cast<std::uint16_t>(random() % 3 * 4)}, 1000);
    while (!sorter.is_full()) {
      const auto block = static_cast<std::uint32_t>(random() % 2 == 0 ? 7 : random() % kBlocks);
      given[block].insert(serial);
      add(sorter, block, serial++);
    }
    bytes += sorter.size() * sorter.type().bytes();
    queues.add(batch_of(sorter, kBlocks), false);
    ASSERT_TRUE(queues.pack(kMostLoose).ok());
    EXPECT_LE(queues.loose_bytes(), kMostLoose);
    if (random() % 32 == 0) take_one();
  }
  EXPECT_LE(workspace::block_bytes_in_use(), 2 * kAllowance);
  while (take_one()) {
  }
  EXPECT_TRUE(queues.empty());
  EXPECT_EQ(queues.iterations(), 0);
  EXPECT_TRUE(found == given);
}

TEST_F(Queues, GoRoundAndRoundInMemory) {
  add_for({5, 1, 9});
  EXPECT_THAT(take(2), ElementsAre(1, 5));
  add_for({2, 7});
  EXPECT_THAT(take(), ElementsAre(7, 9, 2));
}

TEST_F(Queues, WhenPacedLetOnlyBlocksAheadOrInTheWindowJoinASweep) {
  queues.pace(2);
  add_for({5, 1, 3, 9});
  add_for({20}, {.slot = 1, .kind = RecordType::Kind::kWrite});
  EXPECT_THAT(take(), ElementsAre());
  EXPECT_TRUE(queues.allow_sweeps(1));
  EXPECT_THAT(take(3), ElementsAre(1, 3, 5));
  add_for({1, 3, 7});
  EXPECT_EQ(queues.look_ahead(1).at(0).block, 7);
  EXPECT_THAT(take(), ElementsAre(3, 7, 9));
  EXPECT_FALSE(queues.allow_sweeps(1));
  EXPECT_THAT(take(), ElementsAre());
  queues.allow_sweeps(2);
  EXPECT_THAT(take(), ElementsAre(1));
  queues.allow_sweeps(3);
  EXPECT_THAT(take(), ElementsAre(20));
}

TEST_F(Queues, PutWritesLastAndGiveUpTheLongestToBeMoved) {
  add_for({0}, {.slot = 1, .kind = RecordType::Kind::kWrite});
  add_for({3, 4, 4, 4});
  EXPECT_EQ(queues.iterations(), 4);
  EXPECT_EQ(queues.longest(1).at(0).first.block, 4);
  EXPECT_EQ(queues.take_loose(kReads.block(4), 2).at(0).count, 2);
  EXPECT_THAT(take(), ElementsAre(3, 4, 0));
}

}  // namespace
}  // namespace tarn::exchange
