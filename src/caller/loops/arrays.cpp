#include "caller/loops/arrays.hpp"

#include <algorithm>
#include <cstring>

namespace tarn::loops {
namespace {

constexpr std::size_t kMostSearchedBytes = std::size_t{16} << 10;

// A handle begins with its slot, and has its extents in the next words.
bool begins_with_handle(Bytes bytes, const KnownArray& array) {
  const catalog::LayoutSpec& layout = array.spec.layout;
  const Bytes extents = std::as_bytes(std::span(layout.extents).last(layout.rank));
  return bytes.size() >= sizeof(Index) + extents.size() &&
         std::ranges::equal(bytes.subspan(sizeof(Index), extents.size()), extents);
}

std::vector<catalog::LayoutSpec> layouts_of(const std::map<Slot, Arrays::Pointer>& arrays) {
  constexpr std::size_t kMostCompared = 16;
  std::vector<catalog::LayoutSpec> layouts;
  for (const auto& [slot, array] : arrays) {
    const auto latest = std::span(layouts).last(std::min(layouts.size(), kMostCompared));
    if (std::ranges::count(latest, array->spec.layout) == 0) layouts.push_back(array->spec.layout);
  }
  return layouts;
}

}  // namespace

Arrays::Census Arrays::census(const std::vector<Slot>& slots) const {
  Census some;
  for (const Slot slot : slots)
    if (const Pointer array = find(slot)) some.live[slot] = array;
  const std::lock_guard lock(mutex_);
  some.slots = slots_;
  some.most_blocks = most_blocks_;
  return some;
}

std::vector<Slot> Arrays::handles_in(Bytes packed) const {
  const Slot end = slots();
  std::vector<Slot> found;
  for (std::size_t at = 0; at + sizeof(Slot) <= std::min(packed.size(), kMostSearchedBytes); ++at) {
    Slot slot = detail::kNoSlot;
    std::memcpy(&slot, &packed[at], sizeof slot);
    const Pointer array = slot != detail::kNoSlot && slot < end ? find(slot) : nullptr;
    if (array && begins_with_handle(packed.subspan(at), *array)) found.push_back(slot);
  }
  return found;
}

std::vector<catalog::LayoutSpec> Arrays::layouts() const {
  const std::lock_guard lock(mutex_);
  if (!private_.empty()) return layouts_of(visible());
  if (layouts_.empty()) layouts_ = layouts_of(live_);
  return layouts_;
}

}  // namespace tarn::loops
