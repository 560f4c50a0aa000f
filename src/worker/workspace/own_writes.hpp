// The writes of one iteration, or of a step's closure, which its later reads must see.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "worker/workspace/increments.hpp"

namespace tarn::workspace {

class OwnWrites {
 public:
  // What has been done to one element: perhaps an assignment, and then the increments since.
  struct Entry {
    Slot slot = detail::kNoSlot;
    Place place;
    std::optional<Bits> assigned;
    Terms terms;
  };

  const Entry* find(Slot slot, Place place) const {
    const std::size_t position = position_of(slot, place);
    return position < entries_.size() ? &entries_[position] : nullptr;
  }

  void assign(Slot slot, Place place, Bits value) {
    Entry& found = entry(slot, place);
    found.assigned = value;
    found.terms.clear();
  }
  void add(const OpenArray& array, Place place, Bits term) {
    merge_term(array.spec.type, entry(array.spec.slot, place).terms, term);
  }

  // The element as its writer sees it. `unwritten()` gives it without these writes.
  template <class Unwritten>
  Bits read(const OpenArray& array, Place place, Unwritten unwritten) const {
    const Entry* found = find(array.spec.slot, place);
    if (found == nullptr) return unwritten();
    const Bits value = found->assigned ? *found->assigned : unwritten();
    return found->terms.empty() ? value : add_terms(array.spec.type, value, found->terms);
  }

  const std::vector<Entry>& entries() const { return entries_; }
  void clear() {
    entries_.clear();
    if (!positions_.empty()) positions_.clear();
  }

 private:
  static constexpr std::size_t kScanned = 8;  // Beyond this many entries, they are indexed.
  using Key = std::tuple<Slot, BlockNumber, std::uint32_t>;

  std::size_t position_of(Slot slot, Place place) const {
    if (entries_.size() > kScanned) {
      const auto found = positions_.find(Key{slot, place.block, place.offset});
      return found == positions_.end() ? entries_.size() : found->second;
    }
    std::size_t position = 0;
    for (const Entry& held : entries_) {
      if (held.place.offset == place.offset && held.place.block == place.block && held.slot == slot)
        break;
      ++position;
    }
    return position;
  }

  Entry& entry(Slot slot, Place place) {
    const std::size_t position = position_of(slot, place);
    if (position < entries_.size()) return entries_[position];
    entries_.push_back({slot, place});
    while (entries_.size() > kScanned && positions_.size() < entries_.size()) {
      const Entry& next = entries_[positions_.size()];
      positions_.emplace(Key{next.slot, next.place.block, next.place.offset}, positions_.size());
    }
    return entries_.back();
  }

  std::vector<Entry> entries_;
  absl::flat_hash_map<Key, std::size_t> positions_;
};

}  // namespace tarn::workspace
