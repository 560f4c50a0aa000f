#include "process_state/globals/more_tables.hpp"

#include "process_state/globals/start.hpp"

namespace tarn::globals {

Buffer with_more_tables(const Buffer& captured) {
  std::optional<Changes> changes = wire::decode<Changes>(captured);
  if (!changes || changes->tables == Tables::kNone) return captured;
  const Origin& earlier = start().origin(changes->tables);
  changes->tables = changes->tables == Tables::kLarge ? Tables::kHuge : Tables::kNone;
  const Origin& later = start().origin(changes->tables);
  changes->fingerprint = later.fingerprint;

  // Both have their tables smallest first, so the later lacks the first few.
  Runs runs;
  for (const auto& [live, saved] :
       std::span(earlier.parts).first(earlier.table_parts - later.table_parts)) {
    if (runs.words.size() * sizeof(Word) + saved.size_bytes() > kMaxCopiedTableBytes)
      return captured;
    runs.places.push_back(range_of(live));
    runs.words.insert(runs.words.end(), saved.begin(), saved.end());
  }
  std::ranges::copy(changes->runs.places, std::back_inserter(runs.places));
  std::ranges::copy(changes->runs.words, std::back_inserter(runs.words));
  changes->runs = std::move(runs);
  std::ranges::set_difference(earlier.blocks, later.blocks, std::back_inserter(changes->blocks));
  std::ranges::sort(changes->blocks);
  return wire::encode_flat(*changes);
}

}  // namespace tarn::globals
