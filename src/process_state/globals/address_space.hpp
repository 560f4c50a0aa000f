// What lies where in this process.
#pragma once

#include <algorithm>
#include <vector>

#include "base/range_set.hpp"
#include "process_state/globals/snapshot.hpp"

namespace tarn::globals {

struct Range {
  Address begin = 0;
  Address end = 0;
  // The same for the same thing in another process, where that has a meaning.
  std::uint64_t id = 0;
  TARN_FIELDS(begin, end, id)

  std::size_t size() const { return end - begin; }
  Area area() const { return area_at(begin, size()); }
  // A pointer may be one past the end.
  bool holds(Address pointer) const { return begin <= pointer && pointer <= end; }
  bool covers(const Range& other) const { return begin <= other.begin && other.end <= end; }
  auto operator<=>(const Range&) const = default;
};

inline Range range_of(Area area) {
  return {address_of(area.data()), address_of(area.data()) + area.size_bytes()};
}
std::vector<Range> ranges_in(const RangeSet& set);
inline Address round_up(Address address) {
  return (address + sizeof(Word) - 1) & ~(sizeof(Word) - 1);
}
inline Address round_down(Address address) { return address & ~(sizeof(Word) - 1); }

// The element of `sorted` that holds `pointer`, or null.
template <class Sorted>
const typename Sorted::value_type* find_range(const Sorted& sorted, Address pointer) {
  const auto after = std::ranges::upper_bound(sorted, pointer, {}, &Range::begin);
  return after != sorted.begin() && (after - 1)->holds(pointer) ? &*(after - 1) : nullptr;
}

// Linux puts position-independent executables, libraries, heaps and stacks in this range. Of
// doubles, only subnormals fall in it.
inline bool may_be_pointer(Word word) {
  return word >= 0x1100'0000'0000 && word < 0x1'0000'0000'0000;
}

std::size_t page_size();
inline Address page_of(Address address) { return address & ~(page_size() - 1); }
inline Range pages_around(const Range& range) {
  return {page_of(range.begin), page_of(range.end + page_size() - 1)};
}

bool is_mapped(Address address);
// Maps zeros at these pages, unless anything is there already.
bool map_if_free(const Range& pages, int protection);
bool protect(const Range& pages, int protection);

Range executable();

// The executable and its libraries, sorted. Another build of a library has another id.
std::vector<Range> modules();

// All that is mapped, sorted. Slow.
std::vector<Range> mappings();

// Consecutive pages, each with a change, less the unchanged words before the first change.
std::vector<Snapshot::Part> changed_stretches(const std::vector<Snapshot::Part>& parts);
// All of a stretch's pages but the first and last, which may hold other variables. It may be empty.
Range inner_pages(Area area);

}  // namespace tarn::globals
