// The blocks that one thread of a launch holds, in the tables that inlined reads look in. No other
// thread sees them, so it can let a block go without asking any.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <vector>

#include "worker/workspace/workspace.hpp"

namespace tarn::worker {

// The blocks of one array that a thread has at hand.
struct View {
  const workspace::OpenArray* array = nullptr;
  const std::byte* const* blocks = nullptr;
  const std::uintptr_t* shifted = nullptr;  // For Context::tables.

  const std::byte* find(BlockNumber block) const { return blocks[block]; }
};

class PinnedBlocks {
 public:
  // Each thread that runs bodies calls this once. The loop's thread has seat 0.
  static void take_seat();
  static void share_seat(std::uint32_t seat) { own_seat = seat; }  // See Team.
  static std::uint32_t seat() { return own_seat; }

  // `no_blocks` is a table of zeros that is long enough for any array.
  PinnedBlocks(const workspace::Snapshot& snapshot, workspace::Slot slots, const void* no_blocks);

  // Null for a slot that is not in the snapshot.
  const View* view(workspace::Slot slot) const {
    return slot < views_.size() && views_[slot].array != nullptr ? &views_[slot] : nullptr;
  }
  const std::uintptr_t* const* tables() const { return tables_.data(); }

  void take(const workspace::BlockKey& key, Buffer contents);
  // If there has been a shortage since it last looked, it lets the older half of its blocks go.
  void heed(const workspace::Pager& pager, std::size_t least_bytes) {
    if (pager.shortages() != shortages_) [[unlikely]]
      let_go(pager, least_bytes);
    if (pages_used_.size() > kMostPagesUsed) [[unlikely]]
      clear_vast_tables();
  }

  void let_all_go() { keep_at_most(0, 0); }
  void let_go_of(workspace::Slot slot);

  std::size_t copies_seen = 0;  // Of those that the launch has made.

 private:
  struct Tables {
    workspace::BlockTable<const std::byte*> blocks;
    workspace::BlockTable<std::uintptr_t> shifted;
  };

  // Of the tables of vast arrays. An array of a million blocks needs no more.
  static constexpr std::size_t kMostPagesUsed = 2048;

  void clear_vast_tables();
  void let_go(const workspace::Pager& pager, std::size_t least_bytes);
  void keep_at_most(std::size_t kept_bytes, std::ptrdiff_t fewest_blocks);

  [[gnu::tls_model("initial-exec")]] static constinit inline thread_local std::uint32_t own_seat =
      0;

  std::vector<View> views_;  // These three are by slot.
  std::vector<const std::uintptr_t*> tables_;
  std::vector<Tables> own_tables_;                            // Made for an array's first block.
  std::vector<std::pair<workspace::BlockKey, Buffer>> held_;  // Oldest first.
  // Of vast arrays, where a block that is read by itself takes a page of each table, even if it has
  // never been written.
  absl::flat_hash_set<workspace::BlockKey> pages_used_;
  std::deque<std::pair<workspace::BlockKey, Buffer>> newest_;
  std::size_t bytes_ = 0;
  std::uint64_t shortages_ = 0;
};

}  // namespace tarn::worker
