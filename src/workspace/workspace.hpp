// One worker's part of a snapshot, and of the unsaved writes on top of it.
//
// Each group has one *home*, the worker that holds its blocks for this workspace. The caller
// numbers its launches, and starts one only when the one before has finished everywhere. So whoever
// asks for a block on behalf of launch n proves that the writes of earlier launches are complete,
// and they are applied then.
#pragma once

#include <absl/container/node_hash_map.h>

#include <atomic>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "workspace/block_cache.hpp"
#include "workspace/snapshot.hpp"
#include "workspace/write_set.hpp"

namespace tarn::workspace {

// A launch's number in its workspace, and the number of the step that it is part of.
struct Turn {
  std::uint32_t launch = 0;
  std::uint32_t step = 0;
  TARN_FIELDS(launch, step)
};

using BlockKey = std::pair<Slot, BlockNumber>;

// Any thread may call it, but those that can fail may wait for the store, and are not for the
// loop's.
class Workspace : public Snapshot {
 public:
  Workspace(WorkspaceSpec spec, BlockCache& cache) : Snapshot(std::move(spec)), cache_(cache) {}
  ~Workspace() { cache_.set_aside(-held_bytes_); }

  // Unsaved writes may take three quarters of the worker's memory, and past that the members below
  // fail with kLimit. This bounds those of one iteration, which are kept apart until it ends.
  std::size_t most_own_writes() const;

  // The block as this launch sees it.
  Result<Buffer> read(const BlockKey& key, std::uint32_t launch);

  // Space for a launch's own elements, which several threads may fill at once.
  Result<DenseWrites> dense_writes(const BlockKey& key, Turn turn);
  Status add_writes(BlockWrites writes, Turn turn);
  // A block that is written but never read would pile up write sets, unless those of earlier
  // launches were applied when more arrive.
  bool has_earlier_writes(const BlockKey& key, std::uint32_t launch);
  Status apply_earlier_writes(const BlockKey& key, std::uint32_t launch);
  // Whether a launch's dense writes replace the whole block.
  bool is_covered(const BlockKey& key, std::uint32_t launch);

  std::vector<BlockKey> written_in(std::uint32_t step);
  // What a step, whose launches all come before `launch`, did to a block. It is given once,
  // and a whole block stays in memory until it is dropped. The cache notes that the block will have
  // `stamp` if its transaction commits.
  Result<Change> take_change(const BlockKey& key, std::uint32_t step, std::uint32_t launch,
                             const blocks::Stamp& stamp);

 private:
  struct Block {
    std::mutex contents_mutex;                // Held while waiting for the store.
    Buffer contents;                          // Empty while it is still the snapshot's.
    Overlay overlay;                          // On top of `contents`.
    std::map<std::uint32_t, Change> unsaved;  // By step.
    Status fault;  // Set if writes were lost because the contents beneath them could not be read.
    std::size_t counted_bytes = 0;  // Of the above, in held_bytes_.

    std::mutex pending_mutex;
    std::list<std::pair<Turn, WriteSet>> pending;
  };

  Block& block(const BlockKey& key);
  // These need the block's pending_mutex and contents_mutex respectively.
  WriteSet& write_set(const BlockKey& key, Block& block, Turn turn);
  Status apply_before(const BlockKey& key, Block& block, std::uint32_t launch);
  Result<Buffer> beneath_overlay(const BlockKey& key, const Block& block);
  Status apply(const BlockKey& key, Block& block, std::uint32_t step, WriteSet& writes);

  // Notes that `before` bytes have become `after`.
  Status count(std::size_t before, std::size_t after);
  Status recount(Block& block);  // Needs its contents_mutex.

  BlockCache& cache_;
  std::atomic<std::ptrdiff_t> held_bytes_ = 0;

  std::mutex mutex_;
  absl::node_hash_map<BlockKey, Block> blocks_;
  std::map<std::uint32_t, std::vector<BlockKey>> written_;  // By step, with repeats.
};

}  // namespace tarn::workspace
