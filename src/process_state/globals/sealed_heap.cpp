#include "process_state/globals/sealed_heap.hpp"

#include <absl/cleanup/cleanup.h>
#include <sys/mman.h>

#include <bit>
#include <utility>

namespace tarn::globals {

SealedHeap::~SealedHeap() {
  for (const Range& chunk : chunks()) munmap(chunk.area().data(), chunk.size());
}

void SealedHeap::fill(absl::FunctionRef<void()> work) {
  const absl::Cleanup stop = [before = std::exchange(in_use, this)] {
    filling = nullptr;
    in_use = before;
  };
  filling = this;
  work();
  for (const Range& chunk : chunks()) protect(chunk, PROT_READ);
}

void SealedHeap::empty(absl::FunctionRef<void()> work) {
  for (const Range& chunk : chunks()) protect(chunk, PROT_READ | PROT_WRITE);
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
    void* fresh = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (fresh == MAP_FAILED) return nullptr;
    next_ = address_of(fresh);
    chunks_.at(count_++) = {next_, next_ + bytes};
  }
  const Address block = (next_ + alignment - 1) & -alignment;
  next_ = block + size;
  return area_at(block, 0).data();
}

}  // namespace tarn::globals
