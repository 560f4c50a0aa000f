// The arrays that this program has opened. A body can touch no others, so they are a snapshot's
// scope.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "base/thresholds.hpp"
#include "store/catalog/tiers.hpp"
#include "worker/workspace/array.hpp"

namespace tarn::loops {

using detail::Slot;

struct KnownArray : workspace::OpenArray {
  explicit KnownArray(workspace::ArraySpec given)
      : OpenArray(std::move(given)),
        groups(layout.groups()),
        stored_length(spec.layout.deal.exists() ? spec.layout.length() : 0) {}
  std::vector<GroupId> groups;
  // For the store to check. It is 0 if the array never grows, or the handle is private.
  Index stored_length;
};

// Any thread may call it. Slots are never reused, so a stale handle can't reach another array.
class Arrays {
 public:
  using Pointer = std::shared_ptr<const KnownArray>;

  // The thread whose private handles the calling one sees. That is itself, unless it acts for
  // another.
  static inline thread_local std::optional<std::thread::id> acting_for;
  static std::thread::id viewer() { return acting_for.value_or(std::this_thread::get_id()); }

  // An array that has grown gets a new slot, and loses its old one. If it is known to be longer,
  // `info` may be out of date, and this gives what is known, unless that is `mistaken`.
  Pointer add(const catalog::ArrayInfo& info, const Pointer& mistaken = nullptr) {
    const std::lock_guard lock(mutex_);
    if (Pointer known = with_id(info.id)) {
      if (known->spec.layout.length() >= info.layout.length() && known != mistaken) return known;
    }
    return list(make(info));
  }

  // Gives the calling thread a handle that no other can find, and that stands for the array there
  // in place of any other. The thread must later call end_private().
  Pointer add_private(const catalog::ArrayInfo& info) {
    const std::lock_guard lock(mutex_);
    const std::shared_ptr<KnownArray> array = make(info);
    array->stored_length = 0;
    return private_[{viewer(), info.id}] = array;
  }

  // A handle that nobody can find, for Reach::fixed.
  Pointer make_unlisted(const catalog::ArrayInfo& info) {
    const std::lock_guard lock(mutex_);
    return make(info);
  }

  // Ends the handle, or else makes it the program's, as add() would. Gives the one to use.
  Pointer end_private(const Pointer& array, bool keep) {
    const std::lock_guard lock(mutex_);
    const ArrayId id = array->spec.id;
    if (private_.erase({viewer(), id}) == 0 || !keep) return array;
    if (Pointer known = with_id(id)) {
      if (known->spec.layout == array->spec.layout) return known;
      if (known->spec.layout.length() > array->spec.layout.length()) return array;
    }
    ++slots_;  // Other threads' steps take that to mean that there is a new array.
    return list(std::make_shared<KnownArray>(array->spec));
  }

  // Ends the handles of the calling thread's temporaries, and says whether it had any.
  bool end_temporaries() {
    const std::lock_guard lock(mutex_);
    const auto is_temporary = [](const auto& entry) { return entry.second->spec.is_temporary(); };
    std::erase_if(in_last_tier_, is_temporary);
    return std::erase_if(private_, [&](const auto& entry) {
             return entry.first.first == viewer() && is_temporary(entry);
           }) > 0;
  }

  void forget(ArrayId id) {
    const std::lock_guard lock(mutex_);
    unlist(id);
    std::erase_if(private_, [&](const auto& entry) { return entry.first.second == id; });
    in_last_tier_.erase(id);
    new_names_.erase(id);
  }

  // Null for the handle of an array that is gone.
  Pointer find(Slot slot) const {
    const std::lock_guard lock(mutex_);
    const auto found = live_.find(slot);
    if (found != live_.end()) return own(found->second->spec.id) ? nullptr : found->second;
    for (const auto& [key, array] : private_)
      if (array->spec.slot == slot && key.first == viewer()) return array;
    return nullptr;
  }

  Pointer find(ArrayId id) const {
    const std::lock_guard lock(mutex_);
    const Pointer array = own(id);
    return array ? array : with_id(id);
  }

  void note_opening(ArrayId id, const std::string& name) {
    if (const std::string earlier = opened_as(id); earlier.empty() || earlier == name) return;
    const std::lock_guard lock(mutex_);
    new_names_[id] = name;
  }
  // The name under which it was last opened, or nothing.
  std::string opened_as(ArrayId id) const {
    const Pointer array = find(id);
    const std::lock_guard lock(mutex_);
    return new_names_.contains(id) ? new_names_.at(id) : array ? array->spec.name : "";
  }

  // The same array, with its blocks in the groups that have them by this map. Those that the other
  // members give have their layouts as the catalog stores them.
  Pointer in_last_tier(const Pointer& array, const catalog::ClusterMap& map) {
    const std::uint32_t first = map.last_tier().first;
    if (array->spec.layout.tier.first >= first) return array;
    const std::lock_guard lock(mutex_);
    Pointer& known = in_last_tier_[array->spec.id];
    if (known && known->spec.slot == array->spec.slot && known->spec.layout.tier.first == first &&
        known->stored_length == array->stored_length)
      return known;
    workspace::ArraySpec spec = array->spec;
    spec.layout = catalog::in_last_tier(map, spec.layout);
    const auto made = std::make_shared<KnownArray>(std::move(spec));
    made->stored_length = array->stored_length;
    return known = made;
  }

  struct Census {
    std::map<Slot, Pointer> live;
    Slot slots = 0;                 // More than any handle's.
    std::uint64_t most_blocks = 0;  // In any array, live or not.
    catalog::GroupRange tier{};     // That the arrays' layouts are in, if it is not the first.
  };
  Census census() const {
    const std::lock_guard lock(mutex_);
    return {visible(), slots_, most_blocks_};
  }
  // Of those that have these slots. It takes no time for the others.
  Census census(const std::vector<Slot>& slots) const;
  // Those whose handles are among the first of these bytes, such as a body's captures.
  std::vector<Slot> handles_in(Bytes packed) const;
  Census in_last_tier(Census census, const catalog::ClusterMap& map) {
    if (map.splits.firsts.empty()) return census;
    for (auto& [slot, array] : census.live) array = in_last_tier(array, map);
    census.tier = map.last_tier();
    return census;
  }

  // Of the live arrays, oldest first. Those that repeat may be left out.
  std::vector<catalog::LayoutSpec> layouts() const;
  std::size_t count() const {
    const std::lock_guard lock(mutex_);
    return live_.size();
  }
  Slot slots() const {
    const std::lock_guard lock(mutex_);
    return slots_;
  }

 private:
  std::shared_ptr<KnownArray> make(const catalog::ArrayInfo& info) {
    auto array = std::make_shared<KnownArray>(
        workspace::ArraySpec{slots_, info.id, info.name, info.type, info.layout});
    slots_ += 64 / threshold(Threshold::kSlotsInMask);
    most_blocks_ = std::max(most_blocks_, array->layout.block_count());
    return array;
  }

  Pointer own(ArrayId id) const {
    const auto found = private_.find({viewer(), id});
    return found == private_.end() ? nullptr : found->second;
  }

  std::map<Slot, Pointer> visible() const {
    std::map<Slot, Pointer> arrays = live_;
    for (const auto& [key, array] : private_) {
      if (key.first != viewer()) continue;
      if (const Pointer hidden = with_id(key.second)) arrays.erase(hidden->spec.slot);
      arrays[array->spec.slot] = array;
    }
    return arrays;
  }

  Pointer with_id(ArrayId id) const {
    const auto found = by_id_.find(id);
    return found == by_id_.end() ? nullptr : found->second;
  }

  // In place of any other handle of that array.
  Pointer list(const Pointer& array) {
    unlist(array->spec.id);
    return live_[array->spec.slot] = by_id_[array->spec.id] = array;
  }

  void unlist(ArrayId id) {
    if (const auto known = by_id_.extract(id)) live_.erase(known.mapped()->spec.slot);
    layouts_.clear();
  }

  mutable std::mutex mutex_;
  std::map<Slot, Pointer> live_;
  std::map<ArrayId, Pointer> by_id_;                  // The same.
  mutable std::vector<catalog::LayoutSpec> layouts_;  // Theirs, or else empty.
  std::map<std::pair<std::thread::id, ArrayId>, Pointer> private_;
  std::map<ArrayId, Pointer> in_last_tier_;
  std::map<ArrayId, std::string> new_names_;  // Where a handle may have an older one.
  Slot slots_ = detail::kNoSlot + 1;
  std::uint64_t most_blocks_ = 0;
};

}  // namespace tarn::loops
