#include "store/blocks/locks.hpp"

#include <algorithm>

namespace tarn::blocks {

bool Locks::take(const CallId& id, const std::vector<ArrayId>& arrays) {
  for (const ArrayId array : arrays) {
    if (holders_.try_emplace(array, id).first->second != id) return false;
  }
  return true;
}

void Locks::release(const CallId& id) {
  std::erase_if(holders_, [&](const auto& item) { return item.second == id; });
}

bool Locks::stop(const Access& access) const {
  for (const ArrayId array : access.to_lock) {
    const auto holder = holders_.find(array);
    if (holder == holders_.end()) return false;
    if (holder->second != access.call) return true;
  }
  return std::ranges::any_of(access.footprint.writes, [&](const auto& item) {
    const auto holder = holders_.find(item.first);
    return holder != holders_.end() && holder->second != access.locks;
  });
}

}  // namespace tarn::blocks
