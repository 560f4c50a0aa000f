#include "process_state/globals/stand_for.hpp"

#include "process_state/globals/changes.hpp"
#include "process_state/globals/heap.hpp"

namespace tarn::globals {

std::vector<Range> free_places_in(const Buffer& captured) {
  const std::optional<Changes> changes = wire::decode<Changes>(captured);
  std::vector<Range> places;
  if (!changes) return places;
  heap::Lock lock;
  for (const Range& pages : changes->pages) {
    for (Address at = pages.begin; at < pages.end; at = lock.arena().slot_of(at).end) {
      const Range slot = lock.arena().slot_of(at);
      if (!lock.arena().find(slot.begin)) places.push_back({at, std::min(slot.end, pages.end)});
    }
  }
  return places;
}

bool can_stand_for(const Buffer& later, const Buffer& earlier, std::span<const Range> free_then) {
  if (later == earlier) return true;
  if (later.size() != earlier.size()) return false;
  const std::optional<Changes> next = wire::decode<Changes>(later);
  std::optional<Changes> changes = wire::decode<Changes>(earlier);
  if (!next || !changes || next->runs.places != changes->runs.places) return false;
  std::size_t position = 0;
  for (const Range& place : changes->runs.places) {
    for (auto free = std::ranges::lower_bound(free_then, place.begin, {}, &Range::begin);
         free != free_then.end() && free->end <= place.end; ++free) {
      const std::size_t first = position + (free->begin - place.begin) / sizeof(Word);
      std::copy_n(&next->runs.words[first], free->area().size(), &changes->runs.words[first]);
    }
    position += place.area().size();
  }
  return wire::encode_flat(*changes) == later;
}

}  // namespace tarn::globals
