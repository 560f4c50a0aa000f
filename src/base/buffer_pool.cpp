#include "base/buffer_pool.hpp"

#include <sanitizer/asan_interface.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <mutex>
#include <new>
#include <span>

#include "base/extent_set.hpp"

namespace tarn {
namespace {

constexpr std::size_t kLeastPooled = std::size_t{8} << 10;
constexpr std::size_t kHugePageBytes = std::size_t{2} << 20;
constexpr std::size_t kLeastArenaBytes = std::size_t{32} << 20;
constexpr std::size_t kMostArenaBytes = std::size_t{256} << 20;
constexpr std::size_t kMostSpareBytes = std::size_t{64} << 20;
constexpr std::size_t kMemoryPerSpareByte = 16;
// In less, the unused ends of a few huge pages would be a tenth of all.
constexpr std::size_t kLeastMemoryForHugePages = std::size_t{96} << 20;
constexpr std::size_t kMostTrimmedBytes = std::size_t{256} << 20;  // An event loop waits for it.

std::size_t in_huge_pages(std::size_t size) {
  return (size + kHugePageBytes - 1) / kHugePageBytes * kHugePageBytes;
}

std::byte* start_of(Extent extent) {
  return reinterpret_cast<std::byte*>(extent.offset);  // NOLINT(performance-no-int-to-ptr)
}

// Each buffer is cut from the smallest gap that holds it, in memory that has been used if possible.
class Pool {
 public:
  std::byte* take(std::size_t size) {
    const std::lock_guard lock(mutex_);
    if (free_.largest() < size) add_arena(size);
    const Extent extent{(spare_.largest() >= size ? spare_ : free_).best_fit(size).offset, size};
    free_.remove(extent);
    remove_spare(extent);
    return start_of(extent);
  }

  void give_back(std::byte* start, std::size_t size) {
    const Extent extent{reinterpret_cast<std::uintptr_t>(start), size};
    const std::lock_guard lock(mutex_);
    free_.add(extent);
    spare_.add(extent);
    spare_bytes_ = spare_.bytes();
    if (spare_.bytes() <= most_spare_bytes_) return;
    if (has_huge_pages_) return release_huge_pages();
    while (spare_.bytes() > most_spare_bytes_) release(spare_.best_fit(1));
  }

  void release_beyond(std::size_t kept_bytes) {
    while (spare_bytes_ > kept_bytes) {
      const std::lock_guard lock(mutex_);
      if (spare_.bytes() == 0) return;
      // Slivers go first, as they are the least likely to be used again.
      const Extent smallest = spare_.best_fit(1);
      const std::uint64_t first =
          std::max(smallest.offset, in_huge_pages(smallest.end()) - kHugePageBytes);
      release({first, smallest.end() - first});
    }
  }

  void trim() {
    std::unique_lock lock(mutex_);
    const std::size_t kept_bytes = spare_.bytes() - std::min(least_spare_bytes_, kMostTrimmedBytes);
    lock.unlock();
    release_beyond(kept_bytes);
    lock.lock();
    least_spare_bytes_ = spare_.bytes();
  }

  void limit_spare(std::size_t bytes) {
    const std::lock_guard lock(mutex_);
    most_spare_bytes_ = bytes;
  }

  void do_without_huge_pages() {
    const std::lock_guard lock(mutex_);
    has_huge_pages_ = false;
  }

  std::size_t spare_bytes() const { return spare_bytes_; }

 private:
  // The advice may fail, and then the pages are small ones.
  void add_arena(std::size_t least_bytes) {
    const std::size_t size = std::max(in_huge_pages(least_bytes),
                                      std::clamp(mapped_bytes_, kLeastArenaBytes, kMostArenaBytes));
    void* pages = mmap(nullptr, size + kHugePageBytes, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (pages == MAP_FAILED) throw std::bad_alloc();
    const Extent arena{in_huge_pages(reinterpret_cast<std::uintptr_t>(pages)), size};
    madvise(start_of(arena), size, has_huge_pages_ ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
    free_.add(arena);
    mapped_bytes_ += size;
  }

  // Releasing part of a huge page would split it for as long as the rest is in use.
  void release_huge_pages() {
    const Extent largest = spare_.best_fit(spare_.largest());
    const std::uint64_t end = largest.end() / kHugePageBytes * kHugePageBytes;
    const std::uint64_t excess = std::min(spare_.bytes() - most_spare_bytes_, largest.size);
    const std::uint64_t first =
        std::max(in_huge_pages(largest.offset), end - in_huge_pages(excess));
    if (first < end) release({first, end - first});
  }

  void release(Extent extent) {
    // The kernel's pages may be larger than kPageBytes, and it rounds the length up to whole ones.
    const auto page = static_cast<std::uint64_t>(getpagesize());
    const std::uint64_t first = (extent.offset + page - 1) / page * page;
    const std::uint64_t end = extent.end() / page * page;
    if (first < end) madvise(start_of({first, 0}), end - first, MADV_DONTNEED);
    remove_spare(extent);
  }

  void remove_spare(Extent extent) {
    spare_.remove(extent);
    spare_bytes_ = spare_.bytes();
    least_spare_bytes_ = std::min(least_spare_bytes_, spare_.bytes());
  }

  std::atomic<std::size_t> spare_bytes_ = 0;
  std::mutex mutex_;
  ExtentSet free_;   // Of addresses.
  ExtentSet spare_;  // The free ones that take memory.
  std::size_t mapped_bytes_ = 0;
  std::size_t least_spare_bytes_ = 0;  // Since the last trim.
  std::size_t most_spare_bytes_ = kMostSpareBytes;
  bool has_huge_pages_ = true;
};

// Never destroyed, as a buffer may be released while the process exits.
Pool& pool() {
  static auto* const instance = new Pool;
  return *instance;
}

}  // namespace

#ifdef __SANITIZE_ADDRESS__
// The sanitizer knows nothing of the pool. So a page after each buffer is poisoned, and so is a
// buffer that has been given back, which is not reused at once.
std::byte* take_pages(std::size_t size) {
  std::byte* start = pool().take(size + kPageBytes);
  ASAN_UNPOISON_MEMORY_REGION(start, size);
  ASAN_POISON_MEMORY_REGION(start + size, kPageBytes);
  return start;
}

void give_back_pages(std::byte* start, std::size_t size) {
  constexpr std::size_t kQuarantineBytes = std::size_t{2} << 20;
  static auto* const mutex = new std::mutex;
  static auto* const held = new std::deque<std::span<std::byte>>;
  static std::size_t held_bytes = 0;
  ASAN_POISON_MEMORY_REGION(start, size);
  const std::lock_guard lock(*mutex);
  held_bytes += held->emplace_back(start, size + kPageBytes).size();
  for (; held_bytes > kQuarantineBytes; held->pop_front()) {
    held_bytes -= held->front().size();
    pool().give_back(held->front().data(), held->front().size());
  }
}
#else
std::byte* take_pages(std::size_t size) { return pool().take(size); }
void give_back_pages(std::byte* start, std::size_t size) { pool().give_back(start, size); }
#endif

std::shared_ptr<std::byte> take_buffer(std::size_t size, std::size_t page_start) {
  if (size < kLeastPooled || size > kMostPooled) {
    const auto memory = std::make_shared_for_overwrite<std::byte[]>(size);
    return {memory, memory.get()};
  }
  const std::size_t lead = in_whole_pages(page_start) - page_start;
  const std::size_t capacity = in_whole_pages(lead + size);
  std::byte* pages = take_pages(capacity);
  return {pages + lead,
          [pages, capacity](std::byte* /*buffer*/) { give_back_pages(pages, capacity); }};
}

std::size_t spare_buffer_bytes() { return pool().spare_bytes(); }
void limit_spare_buffers(std::size_t bytes) { pool().limit_spare(bytes); }

void fit_buffer_pool(std::uint64_t memory_bytes) {
  if (memory_bytes == 0) return;
  if (memory_bytes < kLeastMemoryForHugePages) pool().do_without_huge_pages();
  limit_spare_buffers(
      std::clamp(memory_bytes / kMemoryPerSpareByte, kHugePageBytes, kMostSpareBytes));
}

void release_spare_buffers(std::size_t kept_bytes) { pool().release_beyond(kept_bytes); }
void trim_buffer_pool() { pool().trim(); }

}  // namespace tarn
