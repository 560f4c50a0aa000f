// One worker's part of a snapshot, and of the unsaved writes on top of it.
//
// Each slice has one *home*, the worker that holds its blocks for this workspace. The caller
// numbers its launches, and starts one only when the one before has finished everywhere. So whoever
// asks for a block on behalf of launch n proves that the writes of earlier launches are complete,
// and they are applied then.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include <atomic>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "worker/workspace/block_source.hpp"
#include "worker/workspace/lot_space.hpp"
#include "worker/workspace/write_set.hpp"

namespace tarn::workspace {

// A launch's number in its workspace, and the number of the step that it is part of.
struct Turn {
  std::uint32_t launch = 0;
  std::uint32_t step = 0;
  std::uint8_t member = 0;  // Of its convoy.
  TARN_FIELDS(launch, step, member)
};

// How a launch's blocks will be saved, if that is known.
struct ExpectedSave {
  CallId transaction;
  NodeId uploader{};
  bool ends_step = false;
  WritingHabit* habit = nullptr;  // Of its body.
};

// Where the store has a version of a block: in this blob, or else in the snapshot.
struct StoredVersion {
  std::optional<StoredBlob> blob;
  TARN_FIELDS(blob)
};

// It is read through HomeBlocks, and written through SliceWrites.
//
// Any thread may call it, but those that can fail may wait for the disk or the store, and are not
// for the loop's. They fail with kCannotSpill if the unsaved writes fit neither memory nor disk,
// and with kLimit if so many blocks are written that their records take three quarters of the
// node's memory.
class Workspace : public Snapshot {
 public:
  Workspace(WorkspaceSpec spec, HomeTable homes, BlockCache& cache,
            std::shared_ptr<LotSpace> lot = nullptr);

  // Null unless it serves one try of one lot.
  LotSpace* lot() const { return lot_.get(); }

  // Bounds the writes of one iteration, which are kept apart until it ends.
  std::size_t most_own_writes() const;

  // Fails as writing so many blocks in the end would.
  Status check_room_for(std::uint64_t blocks) const;

  // For a block of this home as that launch sees it, if any worker can read it there. It never
  // waits, and gives nothing if it would have to.
  std::optional<StoredVersion> find_stored(const BlockKey& key, std::uint32_t launch);
  // Only for advice to the pager, as it may be of any version, or empty. It never waits.
  Page page_of(const BlockKey& key);
  // A name that no other upload of the transaction has.
  storage::BlobKey name_upload(const BlockKey& key, const CallId& transaction, NodeId uploader);

  // Of a transient array. No launch may use those blocks again.
  void free_blocks(Slot slot, const std::function<bool(BlockNumber)>& is_dead);

  // Each of these two is given once. The second counts the writes that were sent here.
  std::vector<BlockKey> written_in(std::uint32_t step);
  std::uint64_t arrivals_in(std::uint32_t step);
  // What a step, whose launches all come before `launch`, did to a block: all of it or an overlay,
  // not both. It is given once. The cache notes that the block will have `stamp` if its transaction
  // commits.
  Result<Edit> take_change(const BlockKey& key, std::uint32_t step, std::uint32_t launch,
                           const blocks::Stamp& stamp);
  // No more of the step's changes will be taken.
  void end_save(std::uint32_t step) {
    patches_.forget(step);
    pager_.give_back_unused();
  }

 private:
  friend class HomeBlocks;
  friend class SliceWrites;

  // It can't leave memory, so what few blocks need is kept apart.
  struct Block {
    SmallMutex contents_mutex;              // Held while waiting for the disk or the store.
    Page contents;                          // Empty while it is still the snapshot's.
    Overlay overlay;                        // On top of `contents`.
    std::map<std::uint32_t, Edit> unsaved;  // By step.
    // The overlays of both, if they have left memory. apply_before() brings them back.
    std::unique_ptr<WriteSet::Packed> packed_overlays;
    // Set if writes were lost because the contents beneath them could not be read.
    std::unique_ptr<Status> fault;
    bool is_private = false;  // No edit or cache has `contents`, so they may be changed in place.
    bool is_changed = false;  // Whether any writes have been applied.
    std::size_t overlay_bytes = 0;  // Its part of overlay_bytes_.
    std::size_t saved_bytes = 0;

    SmallMutex pending_mutex;
    bool is_written = false;    // Whether any writes have ever been pending.
    std::uint32_t seen_by = 0;  // The latest launch that has been shown all earlier writes.
    std::list<std::pair<Turn, WriteSet>> pending;
    // That of the body which wrote it last, until it is known whether `last_step` does so again.
    WritingHabit* last_writer = nullptr;
    std::uint32_t last_step = 0;

    // Null if that launch has written nothing. It needs pending_mutex.
    WriteSet* writes_of(Turn turn);
    bool has_writes_before(std::uint32_t launch) {
      const std::lock_guard lock(pending_mutex);
      return !pending.empty() && pending.front().first.launch < launch;
    }
    bool has_packed_before(std::uint32_t launch);
  };

  Result<Buffer> read(const BlockKey& key, std::uint32_t launch);
  Buffer read_at_once(const BlockKey& key, std::uint32_t launch);
  Result<std::shared_ptr<Draft>> draft(const BlockKey& key, Turn turn,
                                       const std::optional<ExpectedSave>& save);
  Result<std::shared_ptr<Draft>> own_terms(const BlockKey& key, Turn turn,
                                           const std::optional<ExpectedSave>& save);
  Status add_writes(BlockWrites writes, Turn turn, const std::optional<ExpectedSave>& save);
  bool takes_writes_at_once(const BlockKey& key, std::uint32_t launch);
  bool is_covered(const BlockKey& key, Turn turn);

  Block* find(const BlockKey& key);
  Block& block(const BlockKey& key);
  GroupId group_of(const BlockKey& key) const;
  // Applies earlier launches' writes, which would otherwise pile up in a block that is never read.
  Result<Block*> ready_for_writes(const BlockKey& key, Turn turn);
  // These two need its pending_mutex.
  WriteSet& write_set(const BlockKey& key, Block& block, Turn turn,
                      const std::optional<ExpectedSave>& save);
  // Null unless what the launch writes is expected to be saved as it is.
  std::shared_ptr<Upload> plan_upload(const BlockKey& key, Block& block, std::uint32_t step,
                                      const std::optional<ExpectedSave>& save);

  // These need the block's contents_mutex. With `at_once`, it stops at writes that would wait or
  // take long, and then fails with kBusy.
  Status apply_before(const BlockKey& key, Block& block, std::uint32_t launch,
                      bool at_once = false);
  Result<Buffer> beneath_overlay(const BlockKey& key, const Block& block);
  Buffer beneath_at_once(const BlockKey& key, const Block& block);
  // How many more elements the step's overlay may take.
  std::size_t overlay_room(const BlockKey& key, const Block& block, std::uint32_t step) const;
  // `loaded` is what lies beneath the overlay if the writes are few and fit it, and else empty.
  Status apply(const BlockKey& key, Block& block, std::uint32_t step, WriteSet& writes,
               Buffer loaded);
  // Empties the overlay into the contents, if that needs no copy of them.
  bool merge_in_place(const BlockKey& key, Block& block);
  Result<Page> merged(const BlockKey& key, const Buffer& beneath, const Overlay& overlay);
  void recount(const BlockKey& key, Block& block);
  Status unpack_overlays(const BlockKey& key, Block& block, bool at_once);

  Status check_records(std::size_t bytes) const;
  Status check_limits(std::uint32_t step);
  bool has_many_lists() const;
  Status pack_lists(std::uint32_t launch);
  Status apply_packed_before(std::uint32_t launch);
  bool has_many_overlays() const;
  Status pack_overlays();

  BlockCache& cache_;
  Pager& pager_;
  const std::shared_ptr<LotSpace> lot_;
  StoredBlocks stored_{*this, cache_};
  BlockSource& beneath_ = lot_ ? static_cast<BlockSource&>(*lot_) : stored_;
  std::optional<Pager::Sharer> sharer_;         // A lot uses the share of its loop's workspace.
  std::atomic<std::size_t> record_bytes_ = 0;   // What can't leave memory.
  std::atomic<std::size_t> overlay_bytes_ = 0;  // Not yet packed.
  std::atomic<std::size_t> listed_bytes_ = 0;   // In write sets, and not yet packed.
  // Of contents that have been taken to be saved. They are kept, as the snapshot is older.
  std::atomic<std::size_t> saved_bytes_ = 0;
  std::atomic<std::uint32_t> newest_step_ = 0;
  std::atomic<std::uint64_t> uploads_planned_ = 0;
  std::mutex packing_;
  std::pair<std::uint32_t, std::size_t>
      packings_;  // A launch, and how many it has made. Under that.
  std::mutex unpacking_;
  PatchBudget patches_{cache_.patch_room()};  // For the overlays of unsaved steps.

  std::mutex mutex_;
  absl::node_hash_map<BlockKey, Block> blocks_;
  std::map<std::uint32_t, absl::flat_hash_set<BlockKey>> written_;  // By step.
  std::map<std::uint32_t, std::uint64_t> arrivals_;                 // By step.
  absl::flat_hash_set<BlockKey> listed_;    // Blocks that may have lists to pack.
  absl::flat_hash_set<BlockKey> packed_;    // Blocks that may have packed lists.
  absl::flat_hash_set<BlockKey> overlaid_;  // Likewise for overlays.
};

// A home's blocks as one launch sees them: with the writes of all earlier launches.
class HomeBlocks final : public BlockSource {
 public:
  HomeBlocks(Workspace& workspace, std::uint32_t launch) : workspace_(workspace), launch_(launch) {}

  Result<Buffer> read(const BlockKey& key) override { return workspace_.read(key, launch_); }
  Buffer read_at_once(const BlockKey& key) override {
    return workspace_.read_at_once(key, launch_);
  }

 private:
  Workspace& workspace_;
  const std::uint32_t launch_;
};

}  // namespace tarn::workspace
