// Brings blocks into a launch's memory for those who don't wait for them: from the disk, the store
// or another worker, a few at a time.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>

#include "worker/launch/read_ahead.hpp"
#include "worker/workspace/block_source.hpp"

namespace tarn::worker {

class Launch;

// It lives on the loop's thread.
class Loader {
 public:
  using Key = workspace::BlockKey;

  Loader(Launch& launch, workspace::BlockSource& source, ReadAhead& asked)
      : launch_(launch), source_(source), asked_(asked) {}

  // This home's blocks are read in sweeps of rising number, so all who wait for one share a read,
  // and the more that wait, the fewer reads each needs.
  void read(const Key& key, Done<Buffer> done);
  // These are read in the order asked, when nobody is waiting.
  void read_ahead(const Key& key);
  // One that another worker waits for can't queue, as that worker's queue may be waiting for it.
  void copy(const Key& key, NodeId source, bool may_queue, Done<Buffer> done);
  // Another member of its convoy, whose copies then serve this too.
  void add_sibling(std::weak_ptr<Launch> sibling) { siblings_.push_back(std::move(sibling)); }
  void fail_all(const Status& status);
  bool is_reading() const { return reads_ > 0; }

 private:
  void start_reads();
  bool is_read_by_sibling(const Key& key) const;
  void start_read(const Key& key);
  void start_copies();
  void start_copy(const Key& key, NodeId source);
  bool share_copy(const Key& key, NodeId source);
  void finish(const Key& key, const Result<Buffer>& result);

  Launch& launch_;
  workspace::BlockSource& source_;
  ReadAhead& asked_;
  std::vector<std::weak_ptr<Launch>> siblings_;
  absl::flat_hash_map<Key, std::vector<Done<Buffer>>> waiting_;  // Queued or under way.
  absl::btree_set<Key> to_read_;
  Key last_read_;
  std::deque<Key> to_read_ahead_;
  std::uint32_t reads_ = 0;
  absl::btree_map<Key, NodeId> to_copy_;
  absl::btree_set<Key> copying_;
  std::size_t bytes_copying_ = 0;
};

}  // namespace tarn::worker
