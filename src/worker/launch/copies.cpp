#include "worker/launch/copies.hpp"

namespace tarn::worker {

void Copies::inherit(Copies& previous, std::size_t most_bytes,
                     absl::FunctionRef<bool(Key)> is_current) {
  std::size_t bytes = 0;
  const std::lock_guard lock(previous.mutex_);
  for (const Pages* pages : {&previous.used_, &previous.inherited_}) {
    for (const auto& [key, page] : *pages) {
      if (!is_current(key) || bytes + page.size() > most_bytes) continue;
      if (inherited_.emplace(key, page).second) bytes += page.size();
    }
  }
}

void Copies::add(const Key& key, workspace::Page page) {
  const std::lock_guard lock(mutex_);
  used_.insert_or_assign(key, std::move(page));
}

void Copies::show(const Key& key) {
  const std::lock_guard lock(mutex_);
  if (is_shown_.insert(key).second) shown_.push_back(key);
  count_ = shown_.size();
}

workspace::Page Copies::find(const Key& key) const {
  const std::lock_guard lock(mutex_);
  const auto used = used_.find(key);
  return used == used_.end() ? workspace::Page() : used->second;
}

Buffer Copies::hold_at_once(const Key& key) {
  const std::lock_guard lock(mutex_);
  if (const auto used = used_.find(key); used != used_.end()) return used->second.hold_at_once();
  const auto inherited = inherited_.find(key);
  if (inherited == inherited_.end()) return {};
  used_.insert(*inherited);
  return inherited->second.hold_at_once();
}

Copies::Key Copies::shown(std::size_t position) const {
  const std::lock_guard lock(mutex_);
  return shown_[position];
}

}  // namespace tarn::worker
