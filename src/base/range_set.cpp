#include "base/range_set.hpp"

#include <algorithm>

namespace tarn {

void RangeSet::add(std::uint64_t begin, std::uint64_t end) {
  if (begin >= end) return;
  auto run = runs_.upper_bound(begin);
  if (run != runs_.begin() && std::prev(run)->second >= begin) --run;
  while (run != runs_.end() && run->first <= end) {
    begin = std::min(begin, run->first);
    end = std::max(end, run->second);
    run = runs_.erase(run);
  }
  runs_.emplace_hint(run, begin, end);
}

void RangeSet::add(const RangeSet& other) {
  for (const auto& [begin, end] : other.runs_) add(begin, end);
}

RangeSet RangeSet::without(const RangeSet& other) const {
  RangeSet rest;
  auto gap = other.runs_.begin();
  for (const auto& [first, end] : runs_) {
    std::uint64_t begin = first;
    for (; gap != other.runs_.end() && gap->first < end; ++gap) {
      rest.add(begin, gap->first);
      begin = std::max(begin, gap->second);
      if (gap->second > end) break;
    }
    rest.add(begin, end);
  }
  return rest;
}

bool RangeSet::intersects(std::uint64_t begin, std::uint64_t end) const {
  const auto after = runs_.lower_bound(end);
  return begin < end && after != runs_.begin() && std::prev(after)->second > begin;
}

}  // namespace tarn
