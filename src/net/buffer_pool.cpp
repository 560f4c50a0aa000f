#include "net/buffer_pool.hpp"

#include <absl/container/flat_hash_map.h>
#include <sys/mman.h>
#include <unistd.h>

#include <bit>
#include <cstdint>
#include <mutex>
#include <vector>

namespace tarn::net {
namespace {

constexpr std::size_t kLeastPooled = std::size_t{2} << 10;
constexpr std::size_t kMostPooled = std::size_t{32} << 20;
constexpr std::size_t kMaxSpareBytes = std::size_t{256} << 20;

// Four capacities to each doubling, so that at most a fifth of a buffer is wasted.
std::size_t capacity_for(std::size_t size) {
  const std::size_t step = std::bit_floor(size) / 4;
  return (size + step - 1) / step * step;
}

// Applies to the pages that lie wholly inside the buffer. It is only advice, so it may fail.
void advise(std::byte* memory, std::size_t size, int advice) {
  static const std::size_t page = sysconf(_SC_PAGESIZE);
  void* start = memory;
  if (std::align(page, page, start, size) != nullptr) madvise(start, size / page * page, advice);
}

class Pool {
 public:
  std::byte* take(std::size_t capacity) {
    const std::lock_guard lock(mutex_);
    Shelf& shelf = shelves_[capacity];
    if (shelf.spare.empty()) return nullptr;
    std::byte* memory = shelf.spare.back();
    shelf.spare.pop_back();
    shelf.unneeded = std::min(shelf.unneeded, shelf.spare.size());
    spare_bytes_ -= capacity;
    return memory;
  }

  void give_back(std::byte* memory, std::size_t capacity) {
    const std::lock_guard lock(mutex_);
    if (spare_bytes_ + capacity > kMaxSpareBytes) return operator delete(memory);
    shelves_[capacity].spare.push_back(memory);
    spare_bytes_ += capacity;
  }

  void trim() {
    const std::lock_guard lock(mutex_);
    for (auto& [capacity, shelf] : shelves_) {
      for (; shelf.unneeded > 0; --shelf.unneeded) {
        advise(shelf.spare.back(), capacity, MADV_DONTNEED);  // malloc might keep the pages.
        operator delete(shelf.spare.back());
        shelf.spare.pop_back();
        spare_bytes_ -= capacity;
      }
      shelf.unneeded = shelf.spare.size();
    }
  }

 private:
  struct Shelf {
    std::vector<std::byte*> spare;
    std::size_t unneeded = 0;  // The fewest that were spare since the last trim.
  };

  std::mutex mutex_;
  absl::flat_hash_map<std::size_t, Shelf> shelves_;
  std::size_t spare_bytes_ = 0;
};

// Never destroyed, as a buffer may be released while the process exits.
Pool& pool() {
  static auto* const instance = new Pool;
  return *instance;
}

}  // namespace

std::shared_ptr<std::byte> take_buffer(std::size_t size) {
  if (size < kLeastPooled || size > kMostPooled) {
    const auto memory = std::make_shared_for_overwrite<std::byte[]>(size);
    return {memory, memory.get()};
  }
  const std::size_t capacity = capacity_for(size);
  std::byte* memory = pool().take(capacity);
  if (memory == nullptr) {
    memory = static_cast<std::byte*>(operator new(capacity));
    advise(memory, size, MADV_POPULATE_WRITE);  // One call costs less than a fault for each page.
  }
  return {memory, [capacity](std::byte* released) { pool().give_back(released, capacity); }};
}

void trim_buffer_pool() { pool().trim(); }

}  // namespace tarn::net
