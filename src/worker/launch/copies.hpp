// A launch's copies of other homes' blocks. They are loose pages, as they can be fetched again.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <mutex>
#include <vector>

#include "worker/workspace/pager.hpp"
#include "worker/workspace/workspace.hpp"

namespace tarn::worker {

// Any thread may call it.
class Copies {
 public:
  using Key = workspace::BlockKey;

  // Before the launch begins: takes up to `most_bytes` of the previous launch's, first those that
  // it used.
  void inherit(Copies& previous, std::size_t most_bytes, absl::FunctionRef<bool(Key)> is_current);
  // It may have left memory since.
  bool is_inherited(const Key& key) const { return inherited_.contains(key); }

  void add(const Key& key, workspace::Page page);
  // Empty unless it has been added or used.
  workspace::Page find(const Key& key) const;
  // Empty unless there is a copy, and it is in memory.
  Buffer hold_at_once(const Key& key);

  void show(const Key& key);
  // Those that were shown, in order.
  std::size_t count() const { return count_; }
  Key shown(std::size_t position) const;

 private:
  using Pages = absl::flat_hash_map<Key, workspace::Page>;

  Pages inherited_;
  std::atomic<std::size_t> count_ = 0;

  mutable std::mutex mutex_;
  Pages used_;
  std::vector<Key> shown_;
  absl::flat_hash_set<Key> is_shown_;
};

}  // namespace tarn::worker
