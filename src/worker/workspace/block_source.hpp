// The one way to read a block's contents on a worker.
#pragma once

#include "worker/workspace/block_cache.hpp"
#include "worker/workspace/snapshot.hpp"

namespace tarn::workspace {

// Gives one version of each block, decoded. A buffer never changes, and stays in memory until it is
// dropped. Any thread may call it, for a block whose group is in the snapshot.
class BlockSource {
 public:
  virtual ~BlockSource() = default;

  // It may wait for the disk or the store, so it is not for the loop's thread.
  virtual Result<Buffer> read(const BlockKey& key) = 0;
  // The same, or empty if that would wait or take long.
  virtual Buffer read_at_once(const BlockKey& key) = 0;
};

// The snapshot's own version, without unsaved writes. Any worker can read any block of it.
class StoredBlocks final : public BlockSource {
 public:
  StoredBlocks(const Snapshot& snapshot, BlockCache& cache) : snapshot_(snapshot), cache_(cache) {}

  Result<Buffer> read(const BlockKey& key) override {
    return cache_.read(*snapshot_.array(key.first), key.second, index_of(key));
  }
  Buffer read_at_once(const BlockKey& key) override {
    return cache_.read_at_once(*snapshot_.array(key.first), key.second, index_of(key));
  }

 private:
  LogIndex index_of(const BlockKey& key) const {
    const OpenArray& array = *snapshot_.array(key.first);
    if (array.spec.is_transient()) return 0;
    const std::optional<LogIndex> index = snapshot_.index_of(array.layout.group_of(key.second));
    TARN_CHECK(index.has_value());
    return *index;
  }

  const Snapshot& snapshot_;
  BlockCache& cache_;
};

}  // namespace tarn::workspace
