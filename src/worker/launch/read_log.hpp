// The blocks and files that calls shipped to this worker may have read in one launch.
//
// The worker's own report may have gone already, or may be lost with it, so the replies to calls
// tell of these. Any reply may be lost too, so each tells all that its asker doesn't know yet.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>
#include <deque>
#include <mutex>

#include "worker/protocol/calls.hpp"

namespace tarn::worker {

// Any thread may call it.
class ReadLog {
 public:
  void add(const workspace::BlockKey& key) {
    const std::lock_guard lock(mutex_);
    auto is_logged = logged_[{key.first, key.second / kBlocksInSet}][key.second % kBlocksInSet];
    if (!is_logged) keys_.emplace_back(key.first, static_cast<std::uint32_t>(key.second));
    is_logged = true;
  }

  const std::shared_ptr<ambient::FileLog>& files() const { return files_; }

  void tell(RunCalls::LogMark known, RunCalls::Reply& reply) {
    const std::lock_guard lock(mutex_);
    const std::size_t first = std::min(known.length, keys_.size());
    reply.read.assign(keys_.begin() + static_cast<std::ptrdiff_t>(first), keys_.end());
    reply.files = files_->after(known.files);
    reply.known = {keys_.size(), known.files + reply.files.size()};
  }

 private:
  static constexpr std::size_t kBlocksInSet = 256;

  const std::shared_ptr<ambient::FileLog> files_ = std::make_shared<ambient::FileLog>();
  std::mutex mutex_;
  std::deque<std::pair<Slot, std::uint32_t>> keys_;
  absl::flat_hash_map<workspace::BlockKey, std::bitset<kBlocksInSet>> logged_;
};

}  // namespace tarn::worker
