#include "store/storage/free_space.hpp"

#include <algorithm>

#include "base/check.hpp"

namespace tarn::storage {
namespace {

constexpr std::uint64_t kEndless = std::uint64_t{1} << 62;

}  // namespace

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

FreeSpace::FreeSpace(std::uint64_t file_size) {
  free_.add({0, kEndless});
  spare_.add({0, file_size});
}

bool FreeSpace::claim(Extent extent) {
  if (!spare_.covers(extent)) return false;
  free_.remove(extent);
  spare_.remove(extent);
  return true;
}

Extent FreeSpace::take(std::uint64_t size) {
  const Extent extent{free_.best_fit(size).offset, size};
  free_.remove(extent);
  spare_.remove(extent);
  return extent;
}

void FreeSpace::give(Extent extent) {
  free_.add(extent);
  spare_.add(extent);
}

Extent FreeSpace::extend(std::uint64_t size) {
  const Extent beyond{free_.highest().offset, size};
  if (file_size() > beyond.offset) return {};
  spare_.add(beyond);
  return beyond;
}

std::vector<Extent> FreeSpace::shed(std::uint64_t bytes, std::size_t count) {
  std::vector<Extent> extents;
  while (bytes > 0 && spare_.bytes() > 0 && extents.size() < count) {
    const Extent highest = spare_.highest();
    const std::uint64_t size = std::min(bytes, highest.size);
    spare_.remove(extents.emplace_back(Extent{highest.end() - size, size}));
    bytes -= size;
  }
  return extents;
}

std::uint64_t FreeSpace::file_size() const {
  return std::max(free_.highest().offset, spare_.bytes() > 0 ? spare_.highest().end() : 0);
}

}  // namespace tarn::storage
