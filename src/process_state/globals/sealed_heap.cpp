#include "process_state/globals/sealed_heap.hpp"

#include <absl/cleanup/cleanup.h>
#include <sys/mman.h>

#include <atomic>
#include <bit>
#include <utility>

namespace tarn::globals {
namespace {

// A writable page of zeros, or 0. Most heaps take one, and each is made as another ends.
constinit std::atomic<Address> spare_page = 0;

}  // namespace

SealedHeap::~SealedHeap() {
  if (count_ == 1 && !is_sealed_ && chunks_[0].size() == page_size()) {
    std::ranges::fill(chunks_[0].area(), 0);
    if (Address none = 0; spare_page.compare_exchange_strong(none, chunks_[0].begin)) return;
  }
  for (const Range& chunk : chunks()) munmap(chunk.area().data(), chunk.size());
}

void SealedHeap::fill(absl::FunctionRef<void()> work) {
  const absl::Cleanup stop = [before = std::exchange(in_use, this)] {
    filling = nullptr;
    in_use = before;
  };
  filling = this;
  work();
  is_sealed_ = true;
  for (const Range& chunk : chunks()) protect(chunk, PROT_READ);
}

void SealedHeap::empty(absl::FunctionRef<void()> work) {
  for (const Range& chunk : chunks()) protect(chunk, PROT_READ | PROT_WRITE);
  is_sealed_ = false;
  const SealedHeap* before = std::exchange(in_use, this);
  work();
  in_use = before;
}

bool SealedHeap::holds(const void* block) const {
  const Range byte{address_of(block), address_of(block) + 1};
  return std::ranges::any_of(chunks(), [&](const Range& chunk) { return chunk.covers(byte); });
}

void* SealedHeap::allocate(std::size_t size, std::size_t alignment) {
  alignment = std::max(alignment, alignof(std::max_align_t));
  const Range last = count_ > 0 ? chunks().back() : Range{};
  if (next_ + alignment + size > last.end) {
    const std::size_t bytes =
        std::max({page_size(), 2 * last.size(), std::bit_ceil(alignment + size)});
    const Address spare = bytes == page_size() ? spare_page.exchange(0) : 0;
    void* fresh = spare != 0 ? area_at(spare, 0).data()
                             : mmap(nullptr, bytes, PROT_READ | PROT_WRITE,
                                    MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (fresh == MAP_FAILED) return nullptr;
    next_ = address_of(fresh);
    chunks_.at(count_++) = {next_, next_ + bytes};
  }
  const Address block = (next_ + alignment - 1) & -alignment;
  next_ = block + size;
  return area_at(block, 0).data();
}

}  // namespace tarn::globals
