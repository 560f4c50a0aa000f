#include "process_state/globals/reach.hpp"

#include <absl/container/flat_hash_map.h>

#include "process_state/globals/heap.hpp"
#include "process_state/globals/start.hpp"

namespace tarn::globals {
namespace {

constexpr int kLongestTreesTrail = 8;  // A longer one may be a list's, and so go round.

// Adds the sizes of the slots that the words point into, and gives the place of the first that may
// point elsewhere. A table of rows takes a few nanoseconds for each.
__attribute__((no_sanitize("address", "thread"), noinline)) Address count_slots(
    const Arena& arena, Range words, std::size_t& reached) {
  constexpr std::size_t kPage = 4096;  // A slot is aligned to its size, or else to this.
  std::size_t bytes = 0;
  for (Word word = 0, last = 0; words.size() >= sizeof word; words.begin += sizeof word) {
    __builtin_memcpy(&word, area_at(words.begin, sizeof word).data(), sizeof word);
    if (arena.holds(word)) {
      const std::size_t size = arena.size_of_slot(word);
      if ((word ^ last) >= std::min(size, kPage)) bytes += size;
      last = word;
    } else if (may_be_pointer(word)) {
      break;
    }
  }
  reached += bytes;
  return words.begin;
}

// The bytes of main's blocks that they lead to, or nothing if one leads to what doesn't travel.
// Unless `is_exact`, the last block of each trail is not looked up, and counts as its whole slot,
// and a block may count more than once.
std::optional<std::size_t> bytes_reached(std::span<const Pointers> all, bool is_exact) {
  const heap::Lock lock;
  const Arena& arena = lock.arena();
  absl::flat_hash_map<Address, int> depths;  // By block.
  std::size_t scanned = 0, reached = 0;
  Range latest;
  for (std::vector pending(all.begin(), all.end()); !pending.empty();) {
    const auto [place, depth] = pending.back();
    pending.pop_back();
    if ((scanned += place.size()) > kMostOfMainsBytes) return std::nullopt;
    for (Address at = place.begin; at + sizeof(Word) <= place.end; at += sizeof(Word)) {
      if (depth == 1 && !is_exact) at = count_slots(arena, {at, place.end}, reached);
      if (at + sizeof(Word) > place.end) break;
      const Word pointer = read_unaligned(at);
      if (!arena.holds(pointer)) {
        if (may_be_pointer(pointer) && find_range(start().own_modules, pointer) == nullptr)
          return std::nullopt;
      } else if (!is_exact && depth <= kLongestTreesTrail) {
        if (latest.holds(pointer) && latest.id == static_cast<std::uint64_t>(depth)) continue;
        latest = arena.find(pointer).value_or(Range{});
        latest.id = depth;
        reached += latest.size();
        pending.push_back({latest, depth - 1});
      } else if (const std::optional<Range> block = arena.find(pointer)) {
        const auto [known, is_new] = depths.try_emplace(block->begin, 1);
        if (is_new && arena.zone_of(pointer) == Zone::kMain) reached += block->size();
        if (depth > known->second) pending.push_back({*block, (known->second = depth) - 1});
      }
    }
  }
  return reached;
}

}  // namespace

bool lead_to_what_travels(std::span<const Pointers> all) {
  if (all.empty()) return true;
  std::optional<std::size_t> reached = bytes_reached(all, /*is_exact=*/false);
  if (!reached || reached > kMostOfMainsBytes) reached = bytes_reached(all, /*is_exact=*/true);
  return reached && reached <= kMostOfMainsBytes;
}

}  // namespace tarn::globals
