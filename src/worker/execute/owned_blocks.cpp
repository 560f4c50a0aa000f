#include "worker/execute/owned_blocks.hpp"

#include <malloc.h>

#include <span>

#include "process_state/globals/heap.hpp"

namespace tarn::worker {

bool OwnedBlocks::are_all() const {
  std::size_t bytes = 0;
  for (const OwnedBlock& entry : std::span(entries_.data(), count_)) {
    if (entry.number <= list_.allocations_before) return false;  // An earlier iteration's.
    bytes += malloc_usable_size(entry.block);
  }
  return bytes == globals::heap::tally.bytes;
}

void OwnedBlocks::free_all() {
  while (count_ > 0 && entries_[count_ - 1].number > list_.allocations_before)
    globals::heap::release(entries_[count_ - 1].block);
}

void OwnedBlocks::note_allocated(void* block, const void* caller) {
  if (block != nullptr && list_.reads != staying_ && count_ < kMost &&
      globals::heap::is_for_own_code(caller))
    entries_[count_++] = {block, globals::heap::allocations};
}

void OwnedBlocks::note_freed(void* block) {
  for (std::size_t k = count_; k-- > 0;) {
    if (entries_[k].block != block) continue;
    std::copy(entries_.begin() + k + 1, entries_.begin() + count_, entries_.begin() + k);
    --count_;
    return;
  }
}

}  // namespace tarn::worker
