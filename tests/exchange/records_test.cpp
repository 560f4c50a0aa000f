// Records are sorted by block and dealt to workers, each exactly once.
#include <gtest/gtest.h>

#include <random>

#include "samples.hpp"

namespace tarn::exchange {
namespace {

TEST(RecordSorter, GroupsRecordsOfAnyWidthByBlockTimeAfterTime) {
  std::minstd_rand random(1);
  for (const std::uint64_t blocks : {1U, 2U, 800U, 5000U, 30'000'000U}) {
    for (const std::uint16_t carried : {0, 1, 4}) {
      RecordSorter sorter({.slot = 1, .carried = carried}, 3000);
      for (int round = 0; round < 3; ++round) {
        Contents given;
        for (Word serial = 0; sorter.room() > 1000U * round; ++serial) {
          const auto block = static_cast<std::uint32_t>(random() % blocks);
          add(sorter, block, serial);
          given[block].insert(serial);
        }
        const RecordSorter::Sorted sorted = sorter.sort(blocks);
        add(sorter, 0, 0);  // It must not disturb what was sorted.
        Contents found;
        for (const auto& [block, records] : sorted.runs) note(found, sorter.type(), block, records);
        EXPECT_EQ(found, given);
        EXPECT_EQ(sorted.runs.size(), given.size());
        EXPECT_TRUE(std::ranges::is_sorted(sorted.runs, {}, [](auto& run) { return run.first; }));
        sorter.sort(blocks);
      }
    }
  }
}

TEST(Routes, ShareOutPlannedBlocksAndSendTheRestHome) {
  const Routes routes(std::vector<placement::Transfer>{
      {.block = kReads.block(3), .to = NodeId{7}, .amount = 0.25},
      {.block = kReads.block(3), .to = NodeId{8}, .access = Access::kFetching, .amount = 0.5},
      {.block = {.slot = 1, .block = 4, .calls = true}, .to = NodeId{7}, .amount = 1}});
  RecordSorter sorter(kReads, 1000);
  Contents given;
  for (Word serial = 0; serial < 1000; ++serial) {
    add(sorter, serial % 5, serial);
    given[serial % 5].insert(serial);
  }
  Contents found;
  std::map<std::tuple<std::uint32_t, std::uint32_t, Access>, std::size_t> counts;
  const RecordSorter::Sorted sorted = sorter.sort(5);
  for (const auto& [node, bytes] : routes.deal(
           kReads, sorted, [](std::uint32_t block) { return Routes::Taker{NodeId{block % 2}}; },
           0.5, Packing(kReads.words(), {}, sorted.records()), NodeId{1})) {
    const std::optional<Batch> batch = Batch::parse(bytes);
    ASSERT_TRUE(batch);
    for (const auto& run : batch->runs) {
      note(found, kReads, run.block, run.records.bytes());
      counts[{run.block, number(node), run.access}] += run.records.size() / kReads.bytes();
    }
  }
  EXPECT_EQ(found, given);
  EXPECT_EQ(counts, (decltype(counts){{{0, 0, Access::kAtHome}, 200},
                                      {{1, 1, Access::kAtHome}, 200},
                                      {{2, 0, Access::kAtHome}, 200},
                                      {{3, 1, Access::kAtHome}, 50},
                                      {{3, 7, Access::kOnCopy}, 50},
                                      {{3, 8, Access::kFetching}, 100},
                                      {{4, 0, Access::kAtHome}, 200}}));
  EXPECT_EQ(routes.holders_of(kReads.block(3)), std::vector{NodeId{7}});
}

TEST(Batch, IsRefusedIfItIsCutShort) {
  const std::vector<std::byte> records(2 * kReads.bytes());
  BatchWriter::Size size;
  size.add(records);
  for (const Packing& packing : {Packing(kReads.words()), Packing(kReads.words(), {}, records)}) {
    BatchWriter writer(kReads, size, packing);
    writer.add(5, Access::kAtHome, records);
    const Buffer whole = writer.finish();
    EXPECT_TRUE(Batch::parse(whole));
    for (std::size_t bytes = 0; bytes < whole.size(); ++bytes)
      EXPECT_FALSE(Batch::parse(whole.slice(0, bytes))) << bytes;
  }
}

TEST(Packing, KeepsAllButThePlacesHighBitsInRecordsOfAnyWidthAndRange) {
  std::mt19937 random(1);
  for (int round = 0; round < 2000; ++round) {
    const std::size_t words = 2 + random() % 7, count = 1 + random() % 40;
    const int split = 16 + static_cast<int>(random() % 17);
    const Packing::Head head{split, static_cast<int>(random() % (split + 1))};
    std::vector<Word> given(words * count);
    for (std::size_t word = 0; word < words; ++word) {
      const Word least = random(), mask = (std::uint64_t{1} << random() % 33) - 1;
      for (std::size_t k = 0; k < count; ++k) given[k * words + word] = least + (random() & mask);
    }
    const Bytes bytes = std::as_bytes(std::span(given));
    const Packing packing(words, head, bytes);
    std::vector<std::byte> description(packing.description_bytes()),
        stream(packing.bytes_for(count));
    packing.describe(description.data());
    Packing::Writer writer{stream.data()};
    const std::size_t first = random() % count, cut = first * words * sizeof(Word);
    packing.pack(bytes.first(cut), writer);
    packing.pack(bytes.subspan(cut), writer);

    Bytes in = description;
    const std::optional<Packing> parsed = Packing::parse(words, in);
    ASSERT_TRUE(parsed && in.empty());
    std::vector<Word> found(given.size());
    parsed->unpack(stream.data(), 0, std::as_writable_bytes(std::span(found)).first(cut));
    parsed->unpack(stream.data(), first, std::as_writable_bytes(std::span(found)).subspan(cut));
    const auto dropped =
        static_cast<Word>((std::uint64_t{1} << split) - (std::uint64_t{1} << head.place_bits));
    for (std::size_t k = 0; k < given.size(); k += words) given[k] |= dropped, found[k] |= dropped;
    ASSERT_EQ(found, given) << round;
  }
}

TEST(Packing, HalvesNeighbouringIterationsAndTakesAQuarterOffWrites) {
  constexpr std::size_t kCount = 1 << 15;
  constexpr int kPlaceBits = 17;
  std::mt19937 random(1);
  std::vector<std::uint64_t> reads;
  std::vector<Word> writes;
  for (std::uint64_t k = 0; k < kCount; ++k) {
    reads.push_back((5'000'000'000 + k) << kMostHintBits | random() >> 8);
    const auto bits = detail::to_bits(static_cast<double>(random() % 2000) / 7 - 100.1);
    writes.insert(writes.end(), {static_cast<Word>(random()), static_cast<Word>(bits),
                                 static_cast<Word>(bits >> 32)});
  }
  EXPECT_LT(
      Packing(2, {kMostHintBits, kPlaceBits}, std::as_bytes(std::span(reads))).bytes_for(kCount),
      4.01 * kCount);
  EXPECT_LT(Packing(3, {32, kPlaceBits}, std::as_bytes(std::span(writes))).bytes_for(kCount),
            9.3 * kCount);
}

TEST(Batch, CarriesSinglesAcrossGapsOfAnyWidth) {
  RecordSorter sorter(kReads, 1000);
  Contents given;
  Word serial = 0;
  const auto give = [&](std::uint32_t block, int count) {
    for (; count > 0; --count) {
      given[block].insert(serial);
      add(sorter, block, serial++);
    }
  };
  for (std::uint32_t block = 0; block < 100; ++block) give(block, 1 + block % 3);
  give(50, 20);
  std::uint32_t highest = 99;
  for (const std::uint32_t gap : {0xfffeU, 0xffffU, 0x10000U, 0xf0000000U}) give(highest += gap, 2);

  Batch batch = batch_of(sorter, std::uint64_t{1} << 32);
  EXPECT_TRUE(batch.fits(highest + 1));
  EXPECT_FALSE(batch.fits(highest));
  ASSERT_EQ(batch.runs.size(), 1);
  Contents found;
  note(found, kReads, batch.runs[0].block, batch.runs[0].records.bytes());
  for (const auto& run : join(kReads, {batch.singles}))
    note(found, kReads, run.block, run.records.bytes());
  EXPECT_EQ(found, given);
}

TEST(Routes, AddAQuarterToRecordsThatAreScatteredAmongHundredsOfWorkers) {
  constexpr std::uint32_t kBlocksEach = 75'000;
  constexpr std::uint32_t kBlocks = 400 * kBlocksEach;
  constexpr std::size_t kRecords = 400'000;
  std::minstd_rand random(1);
  RecordSorter sorter(kReads, kRecords);
  while (!sorter.is_full()) add(sorter, random() % kBlocks, 0);
  std::size_t bytes = 0;
  for (const auto& [node, batch] : Routes().deal(
           kReads, sorter.sort(kBlocks),
           [](std::uint32_t block) { return Routes::Taker{NodeId{block / kBlocksEach}}; }, 0,
           Packing(kReads.words())))
    bytes += batch.size();
  EXPECT_LT(bytes, 1.26 * kRecords * kReads.bytes());
}

}  // namespace
}  // namespace tarn::exchange
