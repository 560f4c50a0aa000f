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

bool RangeSet::intersects(std::uint64_t begin, std::uint64_t end) const {
  const auto after = runs_.lower_bound(end);
  return begin < end && after != runs_.begin() && std::prev(after)->second > begin;
}

}  // namespace tarn
