// Records are dealt to workers, packed, and sorted by block, each exactly once.
#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "samples.hpp"

namespace tarn::exchange {
namespace {

// Opens a batch as a worker does, range by range.
void open_into(Contents& found, const Batch& batch) {
  for_each_part(batch.type, batch.parts.bytes(), [&](Part part) {
    const std::size_t count = part.count;
    std::vector<std::byte> page(room_for(part));
    ASSERT_EQ(copy_part(part, page) + Packing::kSlackBytes, page.size());
    const Buffer held = Buffer::adopt(std::move(page));
    const SortedRecords sorted = SortedRecords::of(batch.type, {&held, 1}, count);
    EXPECT_TRUE(std::ranges::is_sorted(sorted.runs));
    const std::size_t size = batch.type.bytes();
    for (std::size_t begin = 0; const auto& [block, end] : sorted.runs) {
      note(found, batch.type, (part.range << batch.range_bits) + block,
           sorted.memory.bytes().subspan(begin * size, (end - begin) * size));
      begin = end;
    }
  });
}

Directory::Options among(std::uint32_t nodes, std::uint64_t blocks, std::size_t most_bytes) {
  Directory::Options options{.type = kReads, .block_count = blocks, .most_bytes = most_bytes};
  for (std::uint32_t node = 0; node < nodes; ++node) options.nodes.push_back(NodeId{node});
  options.runner_for = [nodes](std::uint32_t block) {
    return Routes::Taker{NodeId{block % nodes}};
  };
  return options;
}

TEST(Batch, GroupsRecordsOfAnyWidthByBlockHoweverItIsCut) {
  std::mt19937 random(1);
  for (const std::uint64_t blocks : {1UL, 2UL, 64UL, 65UL, 5000UL, 30'000'000UL, 1UL << 32}) {
    for (const std::uint16_t carried : {0, 1, 4, 40}) {
      for (const std::size_t most_bytes : {16, 1000, 1 << 20}) {
        RecordSorter sorter({.slot = 1, .carried = carried}, 1 + random() % 3000);
        Contents given;
        for (Word serial = 0; !sorter.is_full(); ++serial) {
          const auto block = static_cast<std::uint32_t>(random() % blocks);
          add(sorter, block, *given[block].insert(serial));
        }
        Contents found;
        for (const Buffer& bytes :
             cut_batch(write_batch(all_in(sorter, blocks), Access::kOnCopy), most_bytes)) {
          const std::optional<Batch> batch = Batch::parse(bytes);
          ASSERT_TRUE(batch && batch->fits(blocks) && batch->access == Access::kOnCopy);
          EXPECT_LE(bytes.size(), 2 * most_bytes + 20 * sorter.type().bytes());
          open_into(found, *batch);
        }
        EXPECT_EQ(found, given);
      }
    }
  }
}

TEST(Batch, IsRefusedIfItIsCutShortOrForAnotherArray) {
  RecordSorter sorter(kReads, 2);
  for (const Word serial : {1, 2}) add(sorter, 500, serial);
  const Buffer whole = write_batch(all_in(sorter, 1000), Access::kAtHome);
  EXPECT_TRUE(Batch::parse(whole)->fits(1000));
  for (const std::uint64_t blocks : {0, 400, 2000}) EXPECT_FALSE(Batch::parse(whole)->fits(blocks));
  for (std::size_t bytes = 0; bytes < whole.size(); ++bytes)
    EXPECT_FALSE(Batch::parse(whole.slice(0, bytes))) << bytes;
}

TEST(Directory, SharesOutPlannedBlocksAndSendsTheRestHome) {
  const Routes routes(std::vector<placement::Transfer>{
      {.block = kReads.block(3), .to = NodeId{7}, .amount = 0.25},
      {.block = kReads.block(3), .to = NodeId{8}, .access = Access::kFetching, .amount = 0.5},
      {.block = {.slot = 1, .block = 4, .calls = true}, .to = NodeId{7}, .amount = 1}});
  EXPECT_EQ(routes.holders_of(kReads.block(3)), std::vector{NodeId{7}});
  RecordSorter sorter(kReads, 1000);
  Contents given;
  for (Word serial = 0; serial < 1000; ++serial)
    add(sorter, serial % 5, *given[serial % 5].insert(serial));
  for (const std::size_t most_bytes : {0, 1000}) {
    Contents found;
    std::map<std::tuple<std::uint32_t, std::uint32_t, Access>, double> counts;
    for (const auto& [node, bytes] :
         Directory(routes, among(2, 5, most_bytes)).deal(all_in(sorter, 5), 0)) {
      const Batch batch = Batch::parse(bytes).value();
      Contents here;
      open_into(here, batch);
      for (auto& [block, serials] : here) {
        counts[{block, number(node), batch.access}] += static_cast<double>(serials.size());
        found[block].merge(serials);
      }
    }
    EXPECT_EQ(found, given);
    const decltype(counts) expected{
        {{0, 0, Access::kAtHome}, 200}, {{1, 1, Access::kAtHome}, 200},
        {{2, 0, Access::kAtHome}, 200}, {{3, 1, Access::kAtHome}, 50},
        {{3, 7, Access::kOnCopy}, 50},  {{3, 8, Access::kFetching}, 100},
        {{4, 0, Access::kAtHome}, 200}};
    EXPECT_EQ(counts.size(), expected.size());
    for (const auto& [key, count] : expected) EXPECT_NEAR(counts[key], count, 3);
  }
}

TEST(Directory, AddsLittleToRecordsThatAreScatteredAmongHundredsOfWorkers) {
  constexpr std::uint32_t kBlocks = 400 * 75'000;
  constexpr std::size_t kRecords = 1'000'000;
  std::minstd_rand random(1);
  RecordSorter sorter(kReads, kRecords);
  for (std::uint64_t k = 0; k < kRecords; ++k) {
    const std::uint64_t record = k << kMostHintBits | random() >> 8;
    std::memcpy(sorter.add(random() % kBlocks), &record, sizeof record);
  }
  UnpackedRecords records = all_in(sorter, kBlocks);
  records.head.split = kMostHintBits;
  records.head.place_bits = 17;
  std::size_t bytes = 0;
  for (const auto& [node, batch] : Directory({}, among(400, kBlocks, 0)).deal(records, 0))
    bytes += batch.size();
  EXPECT_LT(bytes, 7.2 * kRecords);
}

TEST(Packing, KeepsAllButThePlacesHighBitsInRecordsOfAnyWidthAndRange) {
  std::mt19937 random(1);
  for (int round = 0; round < 5000; ++round) {
    const std::size_t words = 2 + random() % 7, count = 1 + random() % 40;
    const auto split = static_cast<std::uint8_t>(random() % 33);
    const Packing::Head head{static_cast<std::uint8_t>(random() % 27), split,
                             static_cast<std::uint8_t>(random() % (split + 1))};
    std::vector<Word> given(words * count);
    for (std::size_t word = 0; word < words; ++word) {
      const Word least = random(), mask = (std::uint64_t{1} << random() % 33) - 1;
      for (std::size_t k = 0; k < count; ++k) given[k * words + word] = least + (random() & mask);
    }
    std::vector<std::uint32_t> blocks(count), places(count);
    for (std::uint32_t& block : blocks) block = random() % (1U << head.block_bits);
    const Bytes bytes = std::as_bytes(std::span(given));
    const Packing packing(words, head, bytes);
    std::vector<std::byte> description(packing.description_bytes()),
        memory(7 + packing.bytes_for(count) + 2 * Packing::kSlackBytes);
    packing.describe(description.data());
    std::byte* const stream = memory.data() + random() % 8;
    Packing::Cursor cursor = Packing::cursor_at(stream);
    packing.pack(blocks, bytes, places.data(), &cursor);

    Bytes in = description;
    const std::optional<Packing> parsed = Packing::parse(words, in);
    ASSERT_TRUE(parsed && in.empty());
    parsed->unpack_blocks(stream, places);
    ASSERT_EQ(places, blocks) << round;
    std::iota(places.begin(), places.end(), 0);
    std::vector<Word> found(given.size());
    parsed->unpack(stream, places, reinterpret_cast<std::byte*>(found.data()));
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
      Packing(2, {0, kMostHintBits, kPlaceBits}, std::as_bytes(std::span(reads))).bytes_for(kCount),
      4.01 * kCount);
  EXPECT_LT(Packing(3, {0, 32, kPlaceBits}, std::as_bytes(std::span(writes))).bytes_for(kCount),
            9.3 * kCount);
}

}  // namespace
}  // namespace tarn::exchange
