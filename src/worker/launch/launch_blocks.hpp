// The blocks that a launch reads on one worker: its home's, and copies of others'.
#pragma once

#include <atomic>

#include "worker/launch/copies.hpp"
#include "worker/launch/loader.hpp"
#include "worker/launch/pinned_blocks.hpp"
#include "worker/launch/stopwatch.hpp"

namespace tarn::worker {

// Any thread may call it, except where a member says otherwise.
class LaunchBlocks {
 public:
  explicit LaunchBlocks(Launch& launch);

  // These three are for the loop's thread.
  void keep_copies_of(Launch& previous);  // Before it begins.
  void begin();
  Loader& loader() { return loader_; }

  // The calling thread's. Null for a slot that is not in the snapshot.
  const View* view(detail::Slot slot) const { return pinned_[PinnedBlocks::seat()].view(slot); }
  // A thread that runs bodies asks for these between fibers, and may then let blocks go.
  const std::uintptr_t* const* tables();
  const std::uintptr_t* empty_table() const { return no_blocks_.data(); }

  // Between fibers: lets go of the calling thread's blocks, so that they can leave memory or, once
  // the launch is over, change in place.
  void unpin() { pinned_[PinnedBlocks::seat()].let_all_go(); }
  void unpin(detail::Slot slot) { pinned_[PinnedBlocks::seat()].let_go_of(slot); }

  // Nothing, once the launch has been given up, if the block's group is not in the snapshot.
  std::optional<NodeId> home_of(const workspace::BlockKey& key);
  // A block of this home, which stays in memory until the buffer is dropped. It may wait for the
  // disk or the store, so it is not for the loop's thread. A fault gives the launch up.
  Result<Buffer> hold(const workspace::BlockKey& key);
  // Like hold(), but brings the block to this thread's hand. It stays there at least until the
  // thread brings another, or its fiber is suspended or ends. A serial launch may load any block.
  Status load(const workspace::BlockKey& key);
  // Like load(), if that needs no wait: the block, or a copy of another home's, is in memory.
  bool bring(const workspace::BlockKey& key);
  // Starts to read a block of this home into memory, as it will soon be held or loaded.
  void ask_ahead(const workspace::BlockKey& key);
  bool is_home_of(const workspace::BlockKey& key) const;
  // As a home does, and so needs no copy.
  bool reads_itself(const workspace::BlockKey& key) const;
  // A block of this home, or a copy of another's. Empty unless it is in memory.
  Buffer hold_at_once(const workspace::BlockKey& key);
  // Like obtain(), from any thread. `done` runs on the loop's, with nothing after a fault.
  void fetch_copy(const workspace::BlockKey& key, std::optional<NodeId> source,
                  std::function<void(Buffer)> done);
  // Brings contents that obtain() gave to this thread's hand.
  void take(const workspace::BlockKey& key, Buffer contents);
  // On the loop's thread: holds any block. If this is not its home it takes a copy, from `source`
  // if that is for one of its own threads.
  void obtain(const workspace::BlockKey& key, std::optional<NodeId> source, Done<Buffer> done);
  // `received` is empty for zeros.
  Buffer keep_copy(const workspace::BlockKey& key, const Buffer& received);
  // Takes on a copy that another member of its convoy has in memory. Empty if it has none.
  Buffer share_copy(const workspace::BlockKey& key, LaunchBlocks& sibling);
  // Whether an earlier launch left a copy of another home's block, though it may have left memory
  // since. It is brought to hand only when it is wanted, so that the read is noted.
  bool has_kept(const workspace::BlockKey& key) const { return copies_.is_inherited(key); }
  // For a copy that has been noted as read.
  void show_to_all_threads(const workspace::BlockKey& key) { copies_.show(key); }
  // Of the blocks that iterations have gone through.
  std::uint64_t bytes_scanned() const { return bytes_scanned_; }
  // Runs while a thread waits for a block, applies earlier writes to it, or makes room.
  Stopwatch& opening() { return opening_; }
  // Whether memory is short, and each piece of the loop goes through a large stack of blocks, as
  // series do. A borrower's copies of those and its own stack would keep pushing each other out.
  bool are_too_many_to_lend() const;

 private:
  Result<Buffer> await_copy(const workspace::BlockKey& key);
  void read_ahead_of(const workspace::BlockKey& key);

  Launch& launch_;
  workspace::Pager& pager_;
  workspace::BlockSource& source_;
  workspace::BlockTable<std::uintptr_t> no_blocks_;
  std::vector<PinnedBlocks> pinned_;  // By seat.
  std::shared_ptr<Task> on_shortage_;
  Copies copies_;
  ReadAhead read_ahead_;
  std::atomic<std::uint64_t> bytes_scanned_ = 0;
  Stopwatch opening_;
  Loader loader_{launch_, source_, read_ahead_};
};

}  // namespace tarn::worker
