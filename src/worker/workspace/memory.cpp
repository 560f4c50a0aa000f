#include "worker/workspace/memory.hpp"

#include <sys/mman.h>

#include <atomic>
#include <cstdlib>
#include <mutex>
#include <new>

#include "base/codec/codec.hpp"
#include "store/storage/free_space.hpp"

namespace tarn::workspace {
namespace {

using storage::Extent;

constexpr std::align_val_t kCacheLine{64};
constexpr std::size_t kHugePage = std::size_t{2} << 20;
constexpr std::size_t kArenaBytes = std::size_t{256} << 20;
constexpr std::size_t kMostClearedBytes = std::size_t{256} << 10;

std::byte* map_pages(std::size_t size, int protection) {
  void* pages = mmap(nullptr, size, protection, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (pages == MAP_FAILED) throw std::bad_alloc();
  return static_cast<std::byte*>(pages);
}

std::byte* start_of(Extent extent) {
  return reinterpret_cast<std::byte*>(extent.offset);  // NOLINT(performance-no-int-to-ptr)
}

class Pool {
 public:
  std::byte* take(std::size_t size) {
    in_use_ += size;
    if (size < kPageBytes) return static_cast<std::byte*>(operator new(size, kCacheLine));
    const std::lock_guard lock(mutex_);
    storage::ExtentSet& source = spare_.largest() >= size ? spare_ : untouched_;
    if (source.largest() < size) add_arena(std::max(kArenaBytes, size));
    const Extent extent{source.best_fit(size).offset, size};
    source.remove(extent);
    spare_bytes_ = spare_.bytes();
    return start_of(extent);
  }

  void give(std::byte* memory, std::size_t size) {
    in_use_ -= size;
    if (size < kPageBytes) return operator delete(memory, kCacheLine);
    const std::lock_guard lock(mutex_);
    spare_.add({reinterpret_cast<std::uintptr_t>(memory), size});
    spare_bytes_ = spare_.bytes();
  }

  void release_beyond(std::size_t bytes) {
    while (spare_bytes_ > 0 && in_use_ + spare_bytes_ > bytes) {
      const std::lock_guard lock(mutex_);
      if (spare_.bytes() == 0) return;
      // Slivers go first, as they are the least likely to be used again.
      const Extent smallest = spare_.best_fit(1);
      const std::size_t size = std::min(smallest.size, kHugePage);
      const Extent extent{smallest.end() - size, size};
      madvise(start_of(extent), size, MADV_DONTNEED);
      spare_.remove(extent);
      untouched_.add(extent);
      spare_bytes_ = spare_.bytes();
    }
  }

  std::size_t in_use() const { return in_use_; }
  std::size_t spare() const { return spare_bytes_; }

 private:
  void add_arena(std::size_t size) {
    auto start =
        reinterpret_cast<std::uintptr_t>(map_pages(size + kHugePage, PROT_READ | PROT_WRITE));
    start += -start % kHugePage;
    madvise(start_of({start, size}), size, MADV_HUGEPAGE);
    untouched_.add({start, size});
  }

  std::atomic<std::size_t> in_use_ = 0;
  std::atomic<std::size_t> spare_bytes_ = 0;
  std::mutex mutex_;
  storage::ExtentSet spare_;  // Both are of addresses.
  storage::ExtentSet untouched_;
};

Pool& pool() {
  static auto* const kPool = new Pool;  // Outlives every block.
  return *kPool;
}

std::shared_ptr<std::byte> from_pool(std::size_t size) {
  const std::size_t taken = size < kPageBytes ? size : in_whole_pages(size);
  return {pool().take(taken), [taken](std::byte* memory) { pool().give(memory, taken); }};
}

}  // namespace

BlockMemory::BlockMemory(std::size_t size) : memory_(from_pool(size)), size_(size) {}

std::size_t block_bytes_in_use() { return pool().in_use(); }
std::size_t block_bytes_spare() { return pool().spare(); }
void release_spare_beyond(std::size_t bytes) { pool().release_beyond(bytes); }

Buffer zero_block(std::size_t size) {
  static const std::byte* const kZeros =
      map_pages(codec::kMaxBlockElements * sizeof(std::uint64_t), PROT_READ);
  return {nullptr, {kZeros, size}};
}

std::shared_ptr<void> writable_zeros(std::size_t size) {
  if (size > kMostClearedBytes)
    return {map_pages(size, PROT_READ | PROT_WRITE), [size](void* pages) { munmap(pages, size); }};
  void* zeros = std::calloc(size, 1);
  if (zeros == nullptr) throw std::bad_alloc();
  return {zeros, std::free};
}

}  // namespace tarn::workspace
