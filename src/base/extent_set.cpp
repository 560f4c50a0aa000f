#include "base/extent_set.hpp"

#include "base/check.hpp"

namespace tarn {

void ExtentSet::add(Extent extent) {
  if (extent.size == 0) return;
  if (auto next = by_offset_.find(extent.end()); next != by_offset_.end())
    extent.size += extract(next).size;
  if (auto before = by_offset_.lower_bound(extent.end()); before != by_offset_.begin()) {
    --before;
    const std::uint64_t before_end = before->first + before->second;
    TARN_CHECK(before_end <= extent.offset);
    if (before_end == extent.offset) {
      const Extent merged = extract(before);
      extent = {merged.offset, merged.size + extent.size};
    }
  }
  insert(extent);
}

void ExtentSet::remove(Extent extent) {
  while (true) {
    auto last = by_offset_.lower_bound(extent.end());
    if (last == by_offset_.begin()) return;
    --last;
    if (last->first + last->second <= extent.offset) return;
    const Extent cut = extract(last);
    if (cut.offset < extent.offset) insert({cut.offset, extent.offset - cut.offset});
    if (cut.end() > extent.end()) insert({extent.end(), cut.end() - extent.end()});
  }
}

bool ExtentSet::covers(Extent extent) const {
  auto holder = by_offset_.upper_bound(extent.offset);
  if (holder == by_offset_.begin()) return false;
  --holder;
  const std::uint64_t end = holder->first + holder->second;
  return extent.offset <= end && extent.size <= end - extent.offset;
}

Extent ExtentSet::highest() const {
  TARN_CHECK(!by_offset_.empty());
  return {by_offset_.rbegin()->first, by_offset_.rbegin()->second};
}

Extent ExtentSet::best_fit(std::uint64_t size) const {
  const auto fit = by_size_.lower_bound({size, 0});
  TARN_CHECK(fit != by_size_.end());
  return {fit->second, fit->first};
}

void ExtentSet::insert(Extent extent) {
  by_offset_.emplace(extent.offset, extent.size);
  by_size_.emplace(extent.size, extent.offset);
  bytes_ += extent.size;
}

Extent ExtentSet::extract(Sizes::iterator position) {
  const Extent extent{position->first, position->second};
  by_offset_.erase(position);
  by_size_.erase({extent.size, extent.offset});
  bytes_ -= extent.size;
  return extent;
}

}  // namespace tarn
