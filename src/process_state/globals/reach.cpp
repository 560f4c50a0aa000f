#include "process_state/globals/reach.hpp"

#include <absl/container/flat_hash_map.h>

#include "process_state/globals/heap.hpp"
#include "process_state/globals/start.hpp"

namespace tarn::globals {

bool lead_to_what_travels(std::span<const Pointers> all) {
  constexpr std::size_t kMostScannedBytes = std::size_t{1} << 20;
  if (all.empty()) return true;
  const heap::Lock lock;
  absl::flat_hash_map<Address, int> depths;  // By block.
  std::size_t scanned = 0, reached = 0;
  for (std::vector pending(all.begin(), all.end()); !pending.empty();) {
    const auto [place, depth] = pending.back();
    pending.pop_back();
    if ((scanned += place.size()) > kMostScannedBytes) return false;
    for (Address at = place.begin; at + sizeof(Word) <= place.end; at += sizeof(Word)) {
      const Word pointer = read_unaligned(at);
      if (!may_be_pointer(pointer) || find_range(start().own_modules, pointer) != nullptr) continue;
      if (!heap::is_tracked(pointer)) return false;
      const std::optional<Range> block = lock.arena().find(pointer);
      if (!block) continue;
      const auto [known, is_new] = depths.try_emplace(block->begin, 1);
      if (is_new && lock.arena().zone_of(pointer) == Zone::kMain) reached += block->size();
      if (depth > known->second) pending.push_back({*block, (known->second = depth) - 1});
    }
  }
  return reached <= kMostOfMainsBytes;
}

}  // namespace tarn::globals
