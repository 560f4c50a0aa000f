// Pages keep their bytes through the disk, within the allowance, or say why they can't.
#include "worker/workspace/pager.hpp"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "support/scratch.hpp"

namespace tarn::workspace {
namespace {

constexpr std::size_t kAllowance = 2 << 20;
constexpr std::size_t kSize = 64 << 10;
constexpr std::size_t kPages = 4 * kAllowance / kSize;

class Paging : public ::testing::Test {
 protected:
  void start(std::uint64_t most_disk_bytes = 0) {
    pager.emplace(Pager::Options{kAllowance, scratch.path(), most_disk_bytes});
  }

  Result<Page> page_of(std::size_t value, std::size_t size = kSize) {
    if (Status status = pager->make_room(size); !status.ok()) return status;
    const Pager::Fresh fresh = pager->allocate(size);
    std::ranges::fill(fresh.memory.bytes(), static_cast<std::byte>(value));
    return fresh.page;
  }

  std::vector<Page> many_pages() {
    std::vector<Page> pages(kPages);
    for (std::size_t k = 0; k < kPages; ++k) pages[k] = *page_of(k);
    return pages;
  }

  static bool has(const Page& page, std::size_t value) {
    const Result<Buffer> held = page.hold();
    return held.ok() && std::ranges::count(held->bytes(), static_cast<std::byte>(value)) ==
                            static_cast<std::ptrdiff_t>(page.size());
  }

  // The spill file has no name, but this process has it open.
  std::filesystem::path spill_file() const {
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
      std::error_code closed;
      if (read_symlink(entry, closed).parent_path() == canonical(scratch.path())) return entry;
    }
    return {};
  }

  testing::Scratch scratch;
  std::optional<Pager> pager;
};

TEST_F(Paging, KeepsFourTimesItsAllowanceAndLeavesNothingBehind) {
  start();
  std::vector<Page> pages = many_pages();
  for (std::size_t k = 0; k < kPages; ++k) {
    EXPECT_TRUE(has(pages[k], k));
    EXPECT_LE(block_bytes_in_use(), kAllowance);
  }
  EXPECT_TRUE(is_empty(scratch.path()));
  EXPECT_GT(file_size(spill_file()), kAllowance);
  pages.clear();
  EXPECT_TRUE(testing::eventually(
      [&] { return file_size(spill_file()) == 0 && block_bytes_in_use() == 0; }));
}

TEST_F(Paging, SpillsTheNewestRecordsFirst) {
  start();
  const std::vector<Page> pages = many_pages();
  EXPECT_FALSE(pages.front().hold_at_once().empty());
  EXPECT_TRUE(pages[kPages / 2].hold_at_once().empty());
}

TEST_F(Paging, GivesUpExpendablePagesOnlyWhenTheDiskIsFull) {
  start(kPages * kSize * 5 / 4);
  std::vector<Page> saved = many_pages();
  for (Page& page : saved) page = page.expendable();
  for (std::size_t k = 0; k < kPages; ++k) EXPECT_TRUE(has(saved[k], k));
  std::vector<Page> unsaved;
  for (std::size_t k = 0; k < kPages; ++k) {
    const Result<Page> page = page_of(k);
    ASSERT_TRUE(page.ok()) << page.status().message;
    unsaved.push_back(*page);
  }
  for (std::size_t k = 0; k < kPages; ++k) EXPECT_TRUE(has(unsaved[k], k));
  EXPECT_EQ(saved.front().hold().status().code, Code::kNotFound);
}

TEST_F(Paging, KeepsWhatThreadsWriteToPagesOfAnySize) {
  start();
  std::vector<std::jthread> threads;
  threads.reserve(4);
  for (int seed = 0; seed < 4; ++seed) {
    threads.emplace_back([this, seed] {
      std::mt19937_64 random(seed);
      std::vector<std::pair<Page, std::size_t>> pages(kPages / 2);
      for (auto& [page, value] : pages)
        page = *page_of(value, 1 + random() % (random() % 4 == 0 ? 5000 : 2 * kSize));
      for (int turn = 0; turn < 150; ++turn) {
        auto& [page, value] = pages[random() % pages.size()];
        pages[random() % pages.size()].first.ask_ahead();
        ASSERT_TRUE(has(page, value));
        if (random() % 2 == 0)
          std::ranges::fill(page.hold_to_write()->bytes(), static_cast<std::byte>(++value));
      }
    });
  }
}

constexpr codec::BlockShape kShape{ElementType::int64, {1, 1, 64, kSize / 64 / 8}};

// Constant, smooth or random, by turns.
std::vector<std::uint64_t> values_of_block(std::size_t number) {
  std::vector<std::uint64_t> values(kShape.elements(), number);
  if (number % 3 == 1) std::iota(values.begin(), values.end(), number);
  if (number % 3 == 2) std::ranges::generate(values, std::mt19937_64(number));
  return values;
}

TEST_F(Paging, GivesBlocksBackAndEncodedInWhateverFormTheyWereSpilled) {
  start();
  std::vector<Page> pages;
  for (std::size_t k = 0; k < kPages; ++k) {
    ASSERT_TRUE(pager->make_room(kSize).ok());
    const Pager::Fresh fresh = pager->allocate(kShape);
    std::memcpy(fresh.memory.data(), values_of_block(k).data(), kSize);
    pages.push_back(fresh.page);
  }
  codec::Encoder encoder;
  for (std::size_t k = 0; k < kPages; ++k) {
    const Buffer expected = Buffer::adopt(values_of_block(k));
    const MutableBuffer decoded(kSize);
    const Result<Buffer> encoded = pages[k].encoded(kShape, encoder);
    ASSERT_TRUE(encoded.ok() && codec::decode(kShape, encoded->bytes(), decoded.bytes()).ok());
    EXPECT_TRUE(decoded.freeze() == expected) << k;
    EXPECT_TRUE(*pages[k].hold() == expected) << k;
    std::ranges::fill(pages[k].hold_to_write()->bytes(), static_cast<std::byte>(k));
  }
  for (std::size_t k = 0; k < kPages; ++k) EXPECT_TRUE(has(pages[k], k));
}

TEST(SpillEncoder, EncodesForASlowDiskAndOnlySamplesForAFastOne) {
  const Buffer smooth = Buffer::adopt(values_of_block(1));
  SpillEncoder encoder(1);
  const auto count_encoded = [&](const Buffer& block, double disk_ns_per_byte) {
    int count = 0;
    for (int k = 0; k < 128; ++k)
      count += encoder.encode(kShape, block.bytes(), disk_ns_per_byte).empty() ? 0 : 1;
    return count;
  };
  EXPECT_EQ(count_encoded(smooth, 1e9), 128);
  EXPECT_LE(count_encoded(smooth, 1e-9), 8);
  EXPECT_GE(count_encoded(smooth, 1e9), 128 - 32);
  EXPECT_EQ(count_encoded(Buffer::adopt(values_of_block(2)), 1e9), 0);
}

TEST_F(Paging, DropsLoosePagesAndNeverOneThatIsHeld) {
  start();
  const Page dropped = page_of(1)->loose();
  const Page wanted = page_of(2)->loose();
  const Buffer held = wanted.hold_at_once();
  std::vector<Page> others(kPages);
  for (Page& page : others) page = page_of(3)->loose();
  EXPECT_EQ(dropped.hold().code(), Code::kNotFound);
  EXPECT_EQ(wanted.hold_at_once().data(), held.data());
  EXPECT_TRUE(has(wanted, 2));
}

TEST_F(Paging, DropsPagesThatAScanHasPassedBeforeOlderOnes) {
  start();
  const Page needed = page_of(1)->loose();
  std::vector<Page> scanned(kPages);
  for (Page& page : scanned) {
    page = page_of(2)->loose();
    page.note_passed();
  }
  EXPECT_TRUE(has(needed, 1));
  EXPECT_LE(block_bytes_in_use(), kAllowance);
}

TEST_F(Paging, NeverGivesBackABlobThatIsOutOfDate) {
  start();
  const codec::BlockShape shape{ElementType::uint8, {1, 1, 1, kSize}};
  std::vector<Page> pages;
  std::vector<std::size_t> values(kPages);
  for (std::size_t k = 0; k < kPages; ++k) {
    ASSERT_TRUE(pager->make_room(kSize).ok());
    const Pager::Fresh fresh = pager->allocate(shape);
    std::ranges::fill(fresh.memory.bytes(), std::byte{0});
    pages.push_back(fresh.page);
  }
  std::mt19937 random(1);
  codec::Encoder encoder;
  int kept = 0;
  for (std::size_t turn = 0; turn < 40 * kPages; ++turn) {
    const std::size_t k = turn % kPages;
    ASSERT_TRUE(has(pages[k], values[k]));
    if (random() % 3 == 0) {
      const std::optional<BlockMemory> alone = pages[k].hold_alone();
      const BlockMemory memory = alone ? *alone : *pages[k].hold_to_write();
      std::ranges::fill(memory.bytes(), static_cast<std::byte>(values[k] = random() % 256));
    }
    if (random() % 2 == 0) continue;
    std::vector<std::byte> decoded(kSize);
    ASSERT_TRUE(codec::decode(shape, pages[k].encoded(shape, encoder)->bytes(), decoded).ok());
    ASSERT_EQ(decoded.back(), static_cast<std::byte>(values[k]));
    kept += pages[k].has_blob() ? 1 : 0;
  }
  EXPECT_GT(kept, 0);
  pages.clear();
  EXPECT_TRUE(testing::eventually([] { return block_bytes_in_use() == 0; }));
}

TEST_F(Paging, TellsOfAShortageWhenTooMuchIsHeld) {
  start();
  const std::vector<Page> idle = many_pages();  // The few that stay in memory must not hide it.
  const std::uint64_t before = pager->shortages();
  std::vector<Pager::Fresh> held;
  held.reserve(kPages);
  for (std::size_t k = 0; k < kPages; ++k) held.push_back(pager->allocate(kSize));
  EXPECT_TRUE(testing::eventually([&] { return pager->shortages() > before; }));
  EXPECT_TRUE(pager->make_room(kSize).ok());  // It would wait for ever.
}

TEST_F(Paging, SaysThatTheDiskIsFullAndGoesOnWhenItIsNot) {
  start(1 << 20);
  std::vector<Page> pages;
  Result<Page> page = page_of(0);
  for (; page.ok() && pages.size() < kPages; page = page_of(pages.size())) pages.push_back(*page);
  EXPECT_EQ(page.code(), Code::kCannotSpill);
  EXPECT_THAT(page.status().message, ::testing::HasSubstr("--disk allows 1 MiB"));
  pages.resize(2);
  EXPECT_TRUE(has(pages[0], 0) && has(pages[1], 1));
  EXPECT_TRUE(page_of(0).ok());
}

TEST_F(Paging, FindsBytesThatTheDiskChanged) {
  start();
  const std::vector<Page> pages = many_pages();
  const Page& spilled = pages[kPages / 2];
  ASSERT_TRUE(spilled.hold_at_once().empty());
  const Result<os::Descriptor> file = os::open(spill_file(), O_WRONLY);
  for (std::size_t k = 0; k < kPages; ++k)
    ASSERT_EQ(::pwrite(file->get(), "?!", 2, static_cast<off_t>(k * kSize)), 2);
  EXPECT_THAT(spilled.hold().status().message, ::testing::HasSubstr("came back changed"));
}

}  // namespace
}  // namespace tarn::workspace
