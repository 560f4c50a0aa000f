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
  static constexpr std::size_t kAllowance = 8 << 20;
  static constexpr std::uint64_t kBlocks = 1000;

  void give(const RecordSorter& sorter) {
    if (queues.add(batch_of(sorter, kBlocks), kBlocks, false)) {
      ASSERT_TRUE(queues.make_room().ok());
    }
  }

  void add_for(std::initializer_list<std::uint32_t> blocks, RecordType type = kReads) {
    RecordSorter sorter(type, blocks.size());
    for (const std::uint32_t block : blocks) add(sorter, block, 0);
    give(sorter);
  }

  // One record for each of so many blocks, with its block's number as its serial.
  void add_one_each(std::uint32_t first, std::uint32_t count) {
    RecordSorter sorter(kReads, count);
    for (std::uint32_t block = first; block < first + count; ++block) add(sorter, block, block);
    give(sorter);
  }

  std::vector<std::uint32_t> take(std::size_t slices = ~0U) {
    std::vector<std::uint32_t> blocks;
    for (std::optional<Slice> slice; blocks.size() < slices && (slice = *queues.take(100));)
      blocks.push_back(slice->key.block);
    return blocks;
  }

  bool take_into(Contents& found, std::size_t most) {
    const std::optional<Slice> slice = *queues.take(most);
    if (!slice) return false;
    for (const Buffer& run : slice->runs)
      note(found, slice->key.type, slice->key.block, run.bytes());
    return true;
  }

  // Half are for one block.
  void add_drawn(std::minstd_rand& random, std::size_t count, Contents& given) {
    RecordSorter sorter({.slot = 1, .carried = static_cast<std::uint16_t>(random() % 3 * 4)},
                        count);
    while (!sorter.is_full()) {
      const auto block = static_cast<std::uint32_t>(random() % 2 == 0 ? 70 : random() % kBlocks);
      add(sorter, block, *given[block].insert(random() % (1 << 21)));
    }
    give(sorter);
  }

  testing::Scratch scratch;
  workspace::Pager pager{{kAllowance, scratch.path()}};
  BlockQueues queues{pager, kAllowance / 8};
};

TEST_F(Queues, HoldMoreThanFitsAndGiveEachRecordOnce) {
  std::minstd_rand random(1);
  Contents given;
  Contents found;
  for (int batch = 0; batch < 60; ++batch) {
    add_drawn(random, 10'000, given);
    if (random() % 32 == 0) take_into(found, 1 + random() % 8000);
  }
  do {
    ASSERT_LE(workspace::block_bytes_in_use(), kAllowance);
  } while (take_into(found, 1 + random() % 8000));
  EXPECT_GT(pager.spills(), 0);
  EXPECT_TRUE(queues.empty());
  EXPECT_EQ(queues.iterations(), 0);
  EXPECT_TRUE(found == given);
}

TEST_F(Queues, RunAPileThatIsTooLargeToOpenInOneSweep) {
  std::minstd_rand random(1);
  Contents given;
  Contents found;
  queues.pace(2);
  RecordSorter sorter(kReads, 10'000);
  for (int batch = 0; batch < 60; ++batch, sorter.clear()) {
    for (std::uint32_t block = 0; !sorter.is_full(); block = random() % 16)
      add(sorter, 32 + block, *given[32 + block].insert(random() % (1 << 21)));
    give(sorter);
  }
  queues.allow_sweeps(1);
  const std::size_t packed_bytes = workspace::block_bytes_in_use();
  while (take_into(found, 1000))
    ASSERT_LE(workspace::block_bytes_in_use(), packed_bytes + kAllowance / 3);
  EXPECT_TRUE(queues.empty());
  EXPECT_TRUE(found == given);
}

TEST_F(Queues, RefuseARecordBeyondTheLastBlock) {
  add_for({kBlocks});
  EXPECT_EQ(queues.take(1).code(), Code::kInvalid);
}

TEST_F(Queues, GoRoundAndRoundInMemory) {
  add_for({5, 1, 9});
  EXPECT_THAT(take(2), ElementsAre(1, 5));
  add_for({2, 70});
  EXPECT_THAT(take(), ElementsAre(9, 70, 2));
}

TEST_F(Queues, BeginOnlyTheRoundsThatAreAllowed) {
  queues.allow_rounds(0);
  add_for({100, 200});
  EXPECT_THAT(take(), ElementsAre());
  EXPECT_TRUE(queues.awaits_round());
  queues.allow_rounds(1);
  EXPECT_THAT(take(1), ElementsAre(100));
  add_for({1});
  EXPECT_THAT(take(), ElementsAre(200));
  queues.allow_rounds(BlockQueues::kAnyRounds);
  EXPECT_FALSE(queues.awaits_round());
  EXPECT_THAT(take(), ElementsAre(1));
}

TEST_F(Queues, WhenPacedLetOnlyBlocksAheadOrInTheWindowJoinASweep) {
  queues.pace(2);
  add_for({5, 1, 3, 9});
  add_for({20}, {.slot = 1, .kind = RecordType::Kind::kWrite});
  EXPECT_THAT(take(), ElementsAre());
  EXPECT_TRUE(queues.allow_sweeps(1));
  EXPECT_THAT(take(3), ElementsAre(1, 3, 5));
  add_for({1, 3, 7});
  EXPECT_THAT(take(1), ElementsAre(3));
  EXPECT_EQ(queues.look_ahead(1).at(0).block, 7);
  EXPECT_THAT(take(), ElementsAre(7, 9));
  EXPECT_FALSE(queues.allow_sweeps(1));
  EXPECT_THAT(take(), ElementsAre());
  queues.allow_sweeps(2);
  EXPECT_THAT(take(), ElementsAre(1));
  queues.allow_sweeps(3);
  EXPECT_THAT(take(), ElementsAre(20));
}

TEST_F(Queues, KeepLateRecordsThatTheSweepHasPassedForTheNext) {
  queues.pace(1);
  add_one_each(200, 100);
  add_one_each(100, 100);
  EXPECT_EQ(queues.iterations(), 200);
  EXPECT_THAT(take(), ElementsAre());
  queues.allow_sweeps(1);
  EXPECT_THAT(take(2), ElementsAre(100, 101));
  add_one_each(0, 100);
  add_one_each(300, 100);
  const std::vector<std::uint32_t> rest = take();
  EXPECT_EQ(rest.size(), 298);
  EXPECT_TRUE(std::ranges::is_sorted(rest));
  EXPECT_FALSE(queues.empty());
  queues.allow_sweeps(2);
  EXPECT_EQ(take().size(), 100);
  EXPECT_TRUE(queues.empty());
}

TEST_F(Queues, EndAPacedSweepBeforeTheyBeginAnother) {
  queues.pace(1);
  add_for({100, 200, 300});
  add_for({20}, {.slot = 1, .kind = RecordType::Kind::kWrite});
  queues.sweep_again();
  EXPECT_THAT(take(2), ElementsAre(100, 200));
  add_for({1});
  queues.sweep_again();
  EXPECT_THAT(take(), ElementsAre(300, 1)) << "writes need leave";
  EXPECT_EQ(queues.progress().passes, 1);
  EXPECT_FALSE(queues.progress().is_sweeping);
  queues.allow_sweeps(1);
  EXPECT_EQ(queues.progress().passes, 0);
  EXPECT_THAT(take(), ElementsAre(20));
}

TEST_F(Queues, GiveARangeWithItsCopiesAndItsLateRecords) {
  queues.pace(1);
  add_one_each(0, 160);
  RecordSorter sorter(kReads, 1);
  add(sorter, 145, 0);
  queues.add(*Batch::parse(write_batch(all_in(sorter, kBlocks), Access::kOnCopy)), kBlocks, false);
  queues.allow_sweeps(1);
  EXPECT_THAT(take(2), ElementsAre(0, 1));
  EXPECT_EQ(std::bit_width(queues.progress().ranges_ahead), 10);  // Each has 16 blocks.
  EXPECT_EQ(queues.give(1, 9).at(0).sheet.count, 16);
  EXPECT_EQ(queues.give(1, 9).at(0).sheet.count, 1);
  add_for({150});
  EXPECT_EQ(take().back(), 143);
  EXPECT_EQ(queues.take_given()->sheet.count, 1);
}

TEST_F(Queues, GiveAHotRangeInPortions) {
  queues.pace(1);
  add_one_each(0, 160);
  RecordSorter sorter(kReads, 240'000);
  for (Word serial = 0; !sorter.is_full(); ++serial) add(sorter, 900, serial);
  give(sorter);
  queues.allow_sweeps(1);
  EXPECT_EQ(queues.progress().portions, 10 + 24);
  std::size_t given = 0;
  for (const BlockQueues::Given& some : queues.give(1, 900 / 16)) given += some.sheet.count;
  EXPECT_THAT(given, ::testing::AllOf(::testing::Gt(10'000), ::testing::Lt(30'000)));
  queues.note_passed_on(given);
  for (Contents found; take_into(found, 1000);) {
  }
  EXPECT_TRUE(queues.empty());
}

TEST_F(Queues, GiveEachRecordOnceToThreadsThatAddAndTakeInSweeps) {
  constexpr int kThreads = 4;
  std::vector<Contents> given(kThreads);
  std::vector<Contents> found(kThreads);
  // The first rounds are not paced. Records keep coming in all but the last few.
  for (std::uint32_t sweep = 1; sweep <= 8 || !queues.empty(); ++sweep) {
    ASSERT_LT(sweep, 40);
    if (sweep == 4) queues.pace(3);
    queues.allow_sweeps(sweep);
    std::vector<std::jthread> threads;
    threads.reserve(kThreads);
    for (std::uint32_t k = 0; k < kThreads; ++k)
      threads.emplace_back([&, k] {
        std::minstd_rand random(sweep * kThreads + k);
        for (int left = sweep <= 8 ? 20 : 0; left > 0; --left) {
          add_drawn(random, 1 + random() % 600, given[k]);
          for (int slices = random() % 40; slices > 0; --slices) take_into(found[k], 100);
        }
        while (take_into(found[k], 100)) {
        }
      });
  }
  for (std::vector<Contents>* all : {&given, &found})
    for (Contents& more : std::span(*all).subspan(1))
      for (auto& [block, serials] : more) all->front()[block].merge(serials);
  EXPECT_TRUE(found.front() == given.front());
}

TEST_F(Queues, PutWritesLastAndGiveUpTheLongestToBeMoved) {
  add_for({0}, {.slot = 1, .kind = RecordType::Kind::kWrite});
  add_for({3, 5, 400, 400, 400});
  EXPECT_EQ(queues.iterations(), 5);
  EXPECT_THAT(take(1), ElementsAre(3));
  EXPECT_EQ(queues.longest(1).at(0).first.block, 400);
  EXPECT_EQ(queues.take_for(kReads.block(400), 2).at(0).count, 2);
  EXPECT_THAT(take(), ElementsAre(5, 400, 0));
}

}  // namespace
}  // namespace tarn::exchange
