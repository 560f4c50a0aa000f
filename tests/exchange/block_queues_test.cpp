// Queues give each record back once, through the disk too, and in the order of a sweep.
#include "worker/exchange/block_queues.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>
#include <thread>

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

  // One record for each of so many blocks, with its block's number as its serial.
  void add_singles(std::uint32_t first, std::uint32_t count) {
    RecordSorter sorter(kReads, count);
    for (std::uint32_t block = first; block < first + count; ++block) add(sorter, block, block);
    Batch batch = batch_of(sorter, first + count);
    ASSERT_EQ(batch.singles.count, count);
    queues.add(std::move(batch), false);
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

TEST_F(Queues, SortSinglesInTimeForASweepAndLetLaterOnesJoinIt) {
  queues.pace(1);
  add_singles(200, 100);
  add_singles(100, 100);
  EXPECT_EQ(queues.iterations(), 200);
  EXPECT_THAT(take(), ElementsAre());
  queues.allow_sweeps(1);
  EXPECT_THAT(take(2), ElementsAre(100, 101));
  add_singles(0, 100);
  add_singles(300, 100);
  const std::vector<std::uint32_t> rest = take();
  EXPECT_EQ(rest.size(), 298);
  EXPECT_TRUE(std::ranges::is_sorted(rest));
  EXPECT_FALSE(queues.empty());
  queues.allow_sweeps(2);
  EXPECT_EQ(take().size(), 100);
  EXPECT_TRUE(queues.empty());
}

TEST_F(Queues, GiveEachSingleOnceToThreadsThatAddPackAndTake) {
  constexpr std::uint32_t kSingles = 500;
  constexpr int kRounds = 200;
  constexpr int kThreads = 4;
  std::vector<std::atomic<int>> taken(kSingles);
  const auto work = [&] {
    for (int round = 1; round <= kRounds; ++round) {
      add_singles(0, kSingles);
      ASSERT_TRUE(queues.pack(kAllowance / 8).ok());
      if (round % 50 != 0) continue;
      while (std::optional<Slice> slice = queues.take(100)) {
        ASSERT_TRUE(slice->hold().ok());
        Contents found;
        const std::uint32_t block = slice->key.block;
        for (const Buffer& run : slice->loose) note(found, kReads, block, run.bytes());
        taken[block] += static_cast<int>(found[block].count(block));
      }
    }
  };
  std::vector<std::jthread> threads(kThreads);
  for (std::jthread& thread : threads) thread = std::jthread(work);
  threads.clear();
  EXPECT_TRUE(queues.empty());
  EXPECT_EQ(std::ranges::count_if(taken, [](int count) { return count == kRounds * kThreads; }),
            kSingles);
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
