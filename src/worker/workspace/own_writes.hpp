// The writes of one iteration, or of a step's closure, which its later reads must see.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <bit>
#include <optional>
#include <vector>

#include "worker/workspace/increments.hpp"

namespace tarn::workspace {

class OwnWrites {
 public:
  // What has been done to one element: perhaps an assignment, and then the increments and limits
  // since.
  struct Entry {
    Slot slot = detail::kNoSlot;
    Place place;
    std::optional<Bits> assigned;
    Terms terms;
    Bits lowering = 0, raising = 0;

    bool has_terms() const { return !terms.empty() || (lowering | raising) != 0; }
    // Calls `visit(tagged offset, term)`.
    void for_each_term(auto visit) const {
      for (const Bits term : terms) visit(place.offset, term);
      if (lowering != 0) visit(place.offset | kLowering, lowering);
      if (raising != 0) visit(place.offset | kRaising, raising);
    }
  };

  const Entry* find(Slot slot, Place place) const {
    const std::size_t position = position_of({slot, place});
    return position < entries_.size() ? &entries_[position] : nullptr;
  }

  bool lists(Slot slot) const { return std::ranges::count(slots_, slot) > 0; }

  void assign(Slot slot, Place place, Bits value) {
    Entry& found = entry(slot, place);
    found.assigned = value;
    found.terms.clear();
    found.lowering = found.raising = 0;
  }
  // The place's offset may have a tag.
  void add(const OpenArray& array, Place place, Bits term) {
    Entry& found = entry(array.spec.slot, {place.block, place.offset & ~kTags});
    if (place.offset < kLowering) return merge_term(array.spec.type, found.terms, term);
    Bits& limit = place.offset < kRaising ? found.lowering : found.raising;
    limit = std::max(limit, term);
  }
  void add(const OpenArray& array, Place place, const detail::Write& write) {
    add(array, {place.block, place.offset | tag_of(write.kind)}, term_of(array.spec.type, write));
  }

  // The element as its writer sees it. `unwritten()` gives it without these writes.
  template <class Unwritten>
  Bits read(const OpenArray& array, Place place, Unwritten unwritten) const {
    const Entry* found = find(array.spec.slot, place);
    if (found == nullptr) return unwritten();
    const ElementType type = array.spec.type;
    Bits value = found->assigned ? *found->assigned : unwritten();
    if (!found->terms.empty()) value = add_terms(type, value, found->terms);
    if (found->lowering != 0) value = with_limit(type, value, kLowering, found->lowering);
    return found->raising != 0 ? with_limit(type, value, kRaising, found->raising) : value;
  }

  const std::vector<Entry>& entries() const { return entries_; }
  std::size_t bytes() const {
    return entries_.capacity() * sizeof(Entry) +
           positions_.capacity() * (sizeof(Key) + sizeof(std::size_t));
  }
  void clear() {
    entries_.clear();
    slots_.clear();
    greatest_ = {};
    if (!positions_.empty()) positions_.clear();
  }

 private:
  static constexpr std::size_t kScanned = 8;  // Beyond this many entries, they are indexed.

  struct Key {
    Key() = default;
    Key(Slot slot, Place place)
        : block(std::uint64_t{slot} << 32 | place.block), offset(place.offset) {}
    auto operator<=>(const Key&) const = default;

    std::uint64_t block = 0;  // With its slot.
    std::uint32_t offset = 0;
  };
  struct Hash {
    std::size_t operator()(const Key& key) const {
      const __uint128_t product =
          __uint128_t{std::rotl(key.block, 21) ^ key.offset} * 0x9e3779b97f4a7c15;
      return static_cast<std::size_t>(product ^ (product >> 64));
    }
  };

  // Writes to a run of elements, in order, need neither a search nor the index.
  std::size_t position_of(const Key& key) const {
    if (key > greatest_) return entries_.size();
    if (entries_.size() <= kScanned)
      return std::ranges::find(entries_, key, key_of) - entries_.begin();
    if (key == key_of(entries_.back())) return entries_.size() - 1;
    while (positions_.size() < entries_.size())
      positions_.emplace(key_of(entries_[positions_.size()]), positions_.size());
    const auto found = positions_.find(key);
    return found == positions_.end() ? entries_.size() : found->second;
  }
  static Key key_of(const Entry& entry) { return {entry.slot, entry.place}; }

  Entry& entry(Slot slot, Place place) {
    const Key key{slot, place};
    const std::size_t position = position_of(key);
    if (position < entries_.size()) return entries_[position];
    greatest_ = std::max(greatest_, key);
    if (entries_.empty() || (entries_.back().slot != slot && !lists(slot))) slots_.push_back(slot);
    Entry& added = entries_.emplace_back();
    added.slot = slot;
    added.place = place;
    return added;
  }

  std::vector<Entry> entries_;
  std::vector<Slot> slots_;  // Of those.
  Key greatest_;
  mutable absl::flat_hash_map<Key, std::size_t, Hash> positions_;  // Of the first entries.
};

}  // namespace tarn::workspace
