// Where a launch's threads have got to in going round the blocks of this home that are on disk.
// They go round together, so that a block which one has read serves them all.
#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <deque>
#include <mutex>
#include <optional>

#include "worker/workspace/workspace.hpp"

namespace tarn::worker {

// Any thread may call it.
class Carousel {
 public:
  using Key = workspace::BlockKey;

  explicit Carousel(std::size_t threads) : most_recent_(kRecentPerThread * threads) {}

  // The earliest that is wanted, of those passed so lately that they should still be in memory.
  std::optional<Key> find_recent(absl::FunctionRef<bool(const Key&)> is_wanted) {
    const std::lock_guard lock(mutex_);
    const auto found = std::ranges::find_if(recent_, is_wanted);
    return found == recent_.end() ? std::nullopt : std::optional(*found);
  }

  Key position() {
    const std::lock_guard lock(mutex_);
    return recent_.empty() ? Key{} : recent_.back();
  }

  void move_to(const Key& key) {
    const std::lock_guard lock(mutex_);
    if (std::ranges::count(recent_, key) > 0) return;
    recent_.push_back(key);
    if (recent_.size() > most_recent_) recent_.pop_front();
  }

 private:
  static constexpr std::size_t kRecentPerThread = 4;

  const std::size_t most_recent_;
  std::mutex mutex_;
  std::deque<Key> recent_;
};

}  // namespace tarn::worker
