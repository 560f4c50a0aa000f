#include "process_state/globals/changes.hpp"

namespace tarn::globals {

void Runs::add(Area area) {
  places.push_back(range_of(area));
  const std::size_t before = words.size();
  words.resize(before + area.size());
  copy_words(area, words.data() + before);
}

void Runs::add_differences(const Snapshot::Part& part) {
  for_each_difference(part.live, part.saved, [&](std::size_t begin, std::size_t end) {
    add(part.live.subspan(begin, end - begin));
  });
}

bool Runs::is_well_formed() const {
  std::size_t count = 0;
  for (const Range& place : places) {
    if (place.begin > place.end || (place.begin | place.end) % sizeof(Word) != 0) return false;
    count += place.area().size();
  }
  return count == words.size();
}

bool Runs::write(absl::FunctionRef<bool(const Range&)> is_allowed) const {
  if (!is_well_formed() || !std::ranges::all_of(places, is_allowed)) return false;
  const Word* next = words.data();
  for (const Range& place : places) {
    copy_words({next, place.area().size()}, place.area().data());
    next += place.area().size();
  }
  return true;
}

}  // namespace tarn::globals
