#include "workspace/memory.hpp"

#include <absl/container/flat_hash_map.h>
#include <sys/mman.h>

#include <bit>
#include <mutex>
#include <vector>

#include "codec/codec.hpp"

namespace tarn::workspace {
namespace {

constexpr std::size_t kHugePage = std::size_t{2} << 20;
constexpr std::size_t kArenaBytes = std::size_t{64} << 20;

std::byte* map_pages(std::size_t size, int protection) {
  void* pages = mmap(nullptr, size, protection, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (pages == MAP_FAILED) throw std::bad_alloc();
  return static_cast<std::byte*>(pages);
}

// Eight sizes to each power of two, all multiples of a cache line.
std::size_t size_class(std::size_t size) {
  const std::size_t grain = std::max<std::size_t>(64, std::bit_floor(size) / 8);
  return (size + grain - 1) / grain * grain;
}

class Pool {
 public:
  std::byte* take(std::size_t size) {
    const std::lock_guard lock(mutex_);
    if (auto& spare = spare_[size]; !spare.empty()) {
      std::byte* memory = spare.back();
      spare.pop_back();
      return memory;
    }
    if (size > left_) {
      left_ = std::max(kArenaBytes, size);
      next_ = map_pages(left_ + kHugePage, PROT_READ | PROT_WRITE);
      next_ += -reinterpret_cast<std::uintptr_t>(next_) % kHugePage;
      madvise(next_, left_, MADV_HUGEPAGE);
    }
    left_ -= size;
    return std::exchange(next_, next_ + size);
  }

  void give(std::byte* memory, std::size_t size) {
    const std::lock_guard lock(mutex_);
    spare_[size].push_back(memory);
  }

 private:
  std::mutex mutex_;
  absl::flat_hash_map<std::size_t, std::vector<std::byte*>> spare_;
  std::byte* next_ = nullptr;
  std::size_t left_ = 0;
};

Pool& pool() {
  static auto* const kPool = new Pool;  // Outlives every block.
  return *kPool;
}

}  // namespace

BlockMemory::BlockMemory(std::size_t size)
    : memory_(pool().take(size_class(size)),
              [size](std::byte* memory) { pool().give(memory, size_class(size)); }),
      size_(size) {}

Buffer zero_block(std::size_t size) {
  static const std::byte* const kZeros =
      map_pages(codec::kMaxBlockElements * sizeof(std::uint64_t), PROT_READ);
  return {nullptr, {kZeros, size}};
}

}  // namespace tarn::workspace
