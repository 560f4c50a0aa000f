// The arrays that this program has opened. A body can touch no others, so they are a snapshot's
// scope.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "worker/workspace/array.hpp"

namespace tarn::loops {

using detail::Slot;

struct KnownArray : workspace::OpenArray {
  explicit KnownArray(workspace::ArraySpec spec)
      : OpenArray(std::move(spec)), groups(layout.groups()) {}
  std::vector<GroupId> groups;
};

// Any thread may call it. Slots are never reused, so a stale handle can't reach another array.
class Arrays {
 public:
  using Pointer = std::shared_ptr<const KnownArray>;

  // An array whose length has changed gets a new slot, and loses its old one.
  Pointer add(const catalog::ArrayInfo& info) {
    const std::lock_guard lock(mutex_);
    if (Pointer known = with_id(info.id)) {
      if (known->spec.layout == info.layout) return known;
      live_.erase(known->spec.slot);
    }
    auto array = std::make_shared<KnownArray>(
        workspace::ArraySpec{slots_, info.id, info.name, info.type, info.layout});
    most_blocks_ = std::max(most_blocks_, array->layout.block_count());
    return live_[slots_++] = array;
  }

  // Undoes an add(). `earlier` is null if the array was not open before that.
  void put_back(Slot added, const Pointer& earlier) {
    const std::lock_guard lock(mutex_);
    if (live_.erase(added) > 0 && earlier) live_[earlier->spec.slot] = earlier;
  }

  void forget(ArrayId id) {
    const std::lock_guard lock(mutex_);
    std::erase_if(live_, [&](const auto& entry) { return entry.second->spec.id == id; });
  }

  // Null for the handle of an array that is gone.
  Pointer find(Slot slot) const {
    const std::lock_guard lock(mutex_);
    const auto found = live_.find(slot);
    return found == live_.end() ? nullptr : found->second;
  }

  Pointer find(ArrayId id) const {
    const std::lock_guard lock(mutex_);
    return with_id(id);
  }

  struct Census {
    std::map<Slot, Pointer> live;
    Slot slots = 0;                 // More than any handle's.
    std::uint64_t most_blocks = 0;  // In any array, live or not.

    std::map<ArrayId, std::string> names_of(const std::set<ArrayId>& ids) const {
      std::map<ArrayId, std::string> names;
      for (const ArrayId id : ids) names.try_emplace(id);
      for (const auto& [slot, array] : live)
        if (ids.contains(array->spec.id)) names[array->spec.id] = array->spec.name;
      return names;
    }
  };
  Census census() const {
    const std::lock_guard lock(mutex_);
    return {live_, slots_, most_blocks_};
  }
  // Of the live arrays, oldest first.
  std::vector<catalog::LayoutSpec> layouts() const {
    const std::lock_guard lock(mutex_);
    std::vector<catalog::LayoutSpec> layouts;
    layouts.reserve(live_.size());
    for (const auto& [slot, array] : live_) layouts.push_back(array->spec.layout);
    return layouts;
  }
  Slot slots() const {
    const std::lock_guard lock(mutex_);
    return slots_;
  }

 private:
  Pointer with_id(ArrayId id) const {
    for (const auto& [slot, array] : live_)
      if (array->spec.id == id) return array;
    return nullptr;
  }

  mutable std::mutex mutex_;
  std::map<Slot, Pointer> live_;
  Slot slots_ = detail::kNoSlot + 1;
  std::uint64_t most_blocks_ = 0;
};

}  // namespace tarn::loops
