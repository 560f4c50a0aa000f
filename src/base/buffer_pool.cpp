#include "base/buffer_pool.hpp"

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <sys/mman.h>

#include <algorithm>
#include <mutex>
#include <utility>

#include "base/check.hpp"

namespace tarn {
namespace {

constexpr std::size_t kLeastPooled = std::size_t{8} << 10;
constexpr std::size_t kHugePageBytes = std::size_t{2} << 20;
constexpr std::size_t kMostSpareBytes = std::size_t{64} << 20;
constexpr std::size_t kMemoryPerSpareByte = 32;

std::size_t round_up(std::size_t size, std::size_t step) { return (size + step - 1) / step * step; }

// The advice may fail, and then the pages are small ones or come when they are touched.
std::byte* map_chunk(std::size_t size) {
  const std::size_t mapped = size + kHugePageBytes;
  void* start = mmap(nullptr, mapped, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  TARN_CHECK(start != MAP_FAILED);
  const auto address = reinterpret_cast<std::uintptr_t>(start);
  const std::size_t before = round_up(address, kHugePageBytes) - address;
  std::byte* chunk = static_cast<std::byte*>(start) + before;
  if (before > 0) munmap(start, before);
  munmap(chunk + size, kHugePageBytes - before);
  madvise(chunk, size, MADV_HUGEPAGE);
  madvise(chunk, size, MADV_POPULATE_WRITE);
  return chunk;
}

// Buffers of all sizes are cut from the same chunks, each from the smallest gap that holds it.
class Pool {
 public:
  std::byte* take(std::size_t size) {
    std::unique_lock lock(mutex_);
    if (by_size_.lower_bound({size, nullptr}) == by_size_.end()) {
      const std::size_t chunk_size = round_up(size, kHugePageBytes);
      lock.unlock();
      std::byte* chunk = map_chunk(chunk_size);
      lock.lock();
      chunks_[chunk] = {chunk_size};
      add_gap(chunk, chunk_size);
    }
    const auto [gap_size, start] = *by_size_.lower_bound({size, nullptr});
    remove_gap(start, gap_size);
    if (gap_size > size) add_gap(start + size, gap_size - size);
    chunk_of(start)->second.needed = true;
    return start;
  }

  void give_back(std::byte* start, std::size_t size) {
    const std::lock_guard lock(mutex_);
    const auto chunk = chunk_of(start);
    if (const auto next = gaps_.find(start + size);
        next != gaps_.end() && next->first < chunk->first + chunk->second.size) {
      size += remove_gap(next->first, next->second);
    }
    if (const auto after = gaps_.lower_bound(start); after != gaps_.begin()) {
      const auto [previous, previous_size] = *std::prev(after);
      if (start != chunk->first && previous + previous_size == start) {
        start = previous;
        size += remove_gap(previous, previous_size);
      }
    }
    add_gap(start, size);
    if (spare_bytes_ > most_spare_bytes_ && size == chunk->second.size) unmap(chunk);
  }

  void trim() {
    const std::lock_guard lock(mutex_);
    for (auto chunk = chunks_.begin(); chunk != chunks_.end();) {
      const auto [start, size] = std::pair(chunk->first, chunk->second.size);
      const bool needed = std::exchange(chunk->second.needed, false);
      if (!needed && by_size_.contains({size, start})) {
        chunk = unmap(chunk);
        continue;
      }
      // A small buffer that is kept for long must not keep a whole chunk in memory.
      for (auto gap = gaps_.lower_bound(start);
           !needed && gap != gaps_.end() && gap->first < start + size; ++gap) {
        madvise(gap->first, gap->second, MADV_DONTNEED);
      }
      ++chunk;
    }
  }

  void limit_spare(std::size_t bytes) {
    const std::lock_guard lock(mutex_);
    most_spare_bytes_ = bytes;
  }

 private:
  struct Chunk {
    std::size_t size = 0;
    bool needed = true;  // Since the last trim.
  };
  using Chunks = absl::btree_map<std::byte*, Chunk>;

  Chunks::iterator chunk_of(std::byte* address) { return std::prev(chunks_.upper_bound(address)); }

  void add_gap(std::byte* start, std::size_t size) {
    gaps_.emplace(start, size);
    by_size_.emplace(size, start);
    spare_bytes_ += size;
  }

  std::size_t remove_gap(std::byte* start, std::size_t size) {
    gaps_.erase(start);
    by_size_.erase({size, start});
    spare_bytes_ -= size;
    return size;
  }

  Chunks::iterator unmap(Chunks::iterator chunk) {
    munmap(chunk->first, remove_gap(chunk->first, chunk->second.size));
    return chunks_.erase(chunk);
  }

  std::mutex mutex_;
  Chunks chunks_;
  absl::btree_map<std::byte*, std::size_t> gaps_;  // None crosses the end of a chunk.
  absl::btree_set<std::pair<std::size_t, std::byte*>> by_size_;
  std::size_t spare_bytes_ = 0;
  std::size_t most_spare_bytes_ = kMostSpareBytes;
};

// Never destroyed, as a buffer may be released while the process exits.
Pool& pool() {
  static auto* const instance = new Pool;
  return *instance;
}

}  // namespace

std::shared_ptr<std::byte> take_buffer(std::size_t size, std::size_t page_start) {
  if (size < kLeastPooled || size > kMostPooled) {
    const auto memory = std::make_shared_for_overwrite<std::byte[]>(size);
    return {memory, memory.get()};
  }
  const std::size_t lead = round_up(page_start, kPageBytes) - page_start;
  const std::size_t capacity = round_up(lead + size, kPageBytes);
  std::byte* pages = pool().take(capacity);
  return {pages + lead,
          [pages, capacity](std::byte* /*buffer*/) { pool().give_back(pages, capacity); }};
}

void fit_buffer_pool(std::uint64_t memory_bytes) {
  if (memory_bytes == 0) return;
  pool().limit_spare(
      std::clamp(memory_bytes / kMemoryPerSpareByte, kHugePageBytes, kMostSpareBytes));
}

void trim_buffer_pool() { pool().trim(); }

}  // namespace tarn
