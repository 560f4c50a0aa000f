#include "base/buffer_pool.hpp"

#include <gtest/gtest.h>
#include <sanitizer/asan_interface.h>

#include <random>

#include "base/os/process.hpp"

namespace tarn {
namespace {

#ifdef __SANITIZE_ADDRESS__
TEST(BufferPool, ShowsTheSanitizerWhatIsBeyondABufferOrReleased) {
  constexpr std::size_t kSize = std::size_t{256} << 10;
  auto first = take_buffer(kSize);
  const auto second = take_buffer(kSize);
  std::byte* address = first.get();
  EXPECT_EQ(__asan_region_is_poisoned(address, kSize), nullptr);
  EXPECT_TRUE(__asan_address_is_poisoned(address + kSize));
  first.reset();
  const auto third = take_buffer(kSize);
  EXPECT_TRUE(__asan_address_is_poisoned(address));
}
#else
TEST(BufferPool, ReusesALargeBufferOnlyOnceItIsReleased) {
  auto first = take_buffer(500'000);
  const std::byte* address = first.get();
  EXPECT_NE(take_buffer(500'000).get(), address);
  first.reset();
  EXPECT_EQ(take_buffer(500'001).get(), address);
}

TEST(BufferPool, MemoryOfOneSizeServesAnother) {
  release_spare_buffers(0);
  std::vector<std::shared_ptr<std::byte>> buffers(16);
  for (auto& buffer : buffers) buffer = take_buffer(std::size_t{256} << 10);
  buffers.clear();
  EXPECT_EQ(spare_buffer_bytes(), std::size_t{4} << 20);
  std::byte* pages = take_pages(std::size_t{1} << 20);
  EXPECT_EQ(spare_buffer_bytes(), std::size_t{3} << 20);
  give_back_pages(pages, std::size_t{1} << 20);
}
#endif

TEST(BufferPool, BuffersKeepTheirBytesWhileOthersComeAndGo) {
  struct Held {
    std::shared_ptr<std::byte> memory;
    std::size_t size = 0;
    std::byte mark{};
  };
  std::mt19937_64 random(1);
  std::array<Held, 50> held;
  for (int turn = 0; turn < 3000; ++turn) {
    auto& [memory, size, mark] = held[random() % held.size()];
    ASSERT_EQ(std::count(memory.get(), memory.get() + size, mark), size);
    size = 1 + random() % (std::size_t{1} << (10 + random() % 13));
    memory = take_buffer(size, random() % size);
    mark = static_cast<std::byte>(1 + turn % 255);
    std::fill_n(memory.get(), size, mark);
    if (turn % 100 < 2) trim_buffer_pool();
  }
}

TEST(BufferPool, KeepsLittleOfABurst) {
  std::vector<std::shared_ptr<std::byte>> buffers(200);
  for (auto& buffer : buffers) buffer = take_buffer(700'000);
  buffers.clear();
  EXPECT_LE(spare_buffer_bytes(), std::size_t{64} << 20);
}

TEST(BufferPool, AFewKeptBuffersHoldLittleMemory) {
#if defined(__SANITIZE_THREAD__) || defined(__SANITIZE_ADDRESS__)
  GTEST_SKIP() << "the sanitizer keeps its shadow of released pages";
#endif
  const std::uint64_t before = os::private_memory(getpid());
  std::vector<std::shared_ptr<std::byte>> buffers(2048);
  for (auto& buffer : buffers) {
    buffer = take_buffer(std::size_t{64} << 10);
    std::fill_n(buffer.get(), std::size_t{64} << 10, std::byte{1});
  }
  for (std::size_t k = 0; k < buffers.size(); ++k) {
    if (k % 32 != 0) buffers[k].reset();
  }
  trim_buffer_pool();
  trim_buffer_pool();
  EXPECT_LT(os::private_memory(getpid()), before + (16 << 20));
}

}  // namespace
}  // namespace tarn
