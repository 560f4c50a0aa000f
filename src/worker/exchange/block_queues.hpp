// The records that wait at one worker, by block, and the one sweep in which its threads take them.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <mutex>

#include "worker/exchange/records.hpp"
#include "worker/workspace/pager.hpp"

namespace tarn::exchange {

// In the order of a sweep: iterations before the writes that they make, and this home's blocks
// before the copies that are still on their way.
struct QueueKey {
  bool writes = false;
  Access access = Access::kAtHome;
  detail::Slot slot = detail::kNoSlot;
  std::uint32_t block = 0;
  RecordType type;

  static QueueKey of(RecordType type, std::uint32_t block, Access access) {
    return {!type.is_iteration(), access, type.slot, block, type};
  }
  auto operator<=>(const QueueKey&) const = default;
};

// Records that may be on disk.
struct Extent {
  workspace::Page page;
  std::uint32_t offset = 0;
  std::uint32_t size = 0;
};

// Some of a queue's records.
struct Slice {
  QueueKey key;
  std::size_t count = 0;
  std::size_t own = 0;  // About how many of them this worker made.
  std::vector<Buffer> loose;
  std::vector<Extent> packed;

  // Moves what is packed to `loose`. It may wait for the disk.
  Status hold();
};

// Any thread may call it.
//
// In memory the sweep goes round and round, so work flows at once. Once it is *paced*, it stops at
// the end until it is allowed another, so that each read of a block serves all who will want it.
// Records still join it if their block is ahead, or in the *window* of those that it has just
// passed. Writes wait for a sweep that has no iterations.
//
// Singles wait in a *pile*, which costs add() nothing for each. pack() and take() sort the pile
// into runs, once it is large or a sweep needs it.
class BlockQueues {
 public:
  explicit BlockQueues(workspace::Pager& pager) : pager_(pager) {}

  void add(Batch batch, bool is_own);
  // The memory that add() has taken. If it is too much for `most_bytes`, pack() trades it for pages
  // that can leave memory, and may wait for the disk.
  std::size_t loose_bytes() const { return loose_bytes_ + piled_bytes_; }
  bool should_pack(std::size_t most_bytes) const;
  Status pack(std::size_t most_bytes);

  void pace(std::size_t window_blocks);
  bool is_paced() const { return is_paced_; }
  // Returns whether that lets any records be taken. While any worker has iterations, writes wait: a
  // reduction's chunks would otherwise all stay open for those iterations' values.
  bool allow_sweeps(std::uint32_t count, bool has_iterations = false);

  // Up to `most` iterations, or all of a block's writes, from the next queue of the sweep.
  std::optional<Slice> take(std::size_t most);
  // Iterations that wait for one block, to be run elsewhere. It leaves those that are packed.
  std::vector<Slice> take_loose(const placement::BlockRef& block, std::size_t most);
  // The next queues for other blocks. It starts to read the records of theirs that are on disk.
  std::vector<QueueKey> look_ahead(std::size_t count);

  std::size_t size() const { return count_; }
  bool empty() const { return count_ == 0; }
  std::size_t iterations() const { return iterations_; }
  // With the number of iterations in each.
  std::vector<std::pair<QueueKey, std::size_t>> longest(std::size_t count) const;

 private:
  struct Pile {
    std::vector<Singles> singles;
    std::size_t count = 0;
    std::size_t own = 0;
  };

  void count_in(RecordType type, std::size_t count);
  // This worker made `own_share` of their records.
  void enqueue(RecordType type, std::vector<Run> runs, double own_share);
  // Waits for any other thread's sorting, and then does nothing unless it is still due.
  void sort_piles_if(absl::FunctionRef<bool()> is_due);
  std::optional<Slice> take_sorted(std::size_t most);
  Slice cut(absl::btree_map<QueueKey, Slice>::iterator queue, std::size_t most);
  // Returns whether there are more to pack.
  bool pack_into(const workspace::Pager::Fresh& page, QueueKey& next);

  workspace::Pager& pager_;
  std::atomic<std::size_t> count_ = 0;  // Of records, piled or not.
  std::atomic<std::size_t> iterations_ = 0;
  std::atomic<std::size_t> loose_bytes_ = 0;
  std::atomic<bool> is_paced_ = false;
  std::atomic<std::uint32_t> sweeps_ = 0;
  std::mutex packing_;

  std::atomic<std::size_t> piled_ = 0;        // With those that are being sorted.
  std::atomic<std::size_t> piled_bytes_ = 0;  // Without, so the next piles fill meanwhile.
  std::atomic<std::uint32_t> sorted_for_sweep_ = 0;
  std::mutex sorting_;
  std::mutex piles_mutex_;
  absl::btree_map<RecordType, Pile> piles_;

  mutable std::mutex mutex_;
  absl::btree_map<QueueKey, Slice> queues_;  // None is empty.
  std::deque<QueueKey> window_{QueueKey{}};  // Oldest first. Empty between paced sweeps.
  std::size_t window_blocks_ = 1;
  bool holds_writes_ = false;
  std::size_t loose_runs_ = 0;
};

}  // namespace tarn::exchange
