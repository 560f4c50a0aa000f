// The records that wait at one worker, and the one sweep in which its threads take them.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <set>

#include "base/scheduler.hpp"
#include "worker/exchange/piles.hpp"

namespace tarn::exchange {

// Some of one block's records, all of one type.
struct Slice {
  QueueKey key;
  std::size_t count = 0;
  std::size_t own = 0;  // About how many of them this worker made.
  absl::InlinedVector<Buffer, 2> runs;
};

// Any thread may call it.
//
// Records wait packed, in piles. The threads that take them *open* a pile as the sweep nears its
// range: they unpack it, and sort it into a queue for each block. If a pile is too large for that,
// its range is swept several times over.
//
// In memory the sweep goes round and round, so work flows at once. Once it is *paced*, it stops at
// the end until it is allowed another, so that each read of a block serves all who will want it.
// Records still join it if their block is ahead, or in the *window* of those that it has just
// passed. Writes wait for a sweep that has no iterations.
class BlockQueues {
 public:
  // About `most_bytes` can't leave memory.
  BlockQueues(workspace::Pager& pager, std::size_t most_bytes);

  // The batch must fit `block_count`. It never waits, and returns whether make_room() is due, which
  // may wait for the disk.
  bool add(const Batch& batch, std::uint64_t block_count, bool is_own);
  Status make_room();

  void pace(std::size_t window_blocks);
  bool is_paced() const { return is_paced_; }
  // Returns whether that lets any records be taken. While any worker has iterations, writes wait: a
  // reduction's chunks would otherwise all stay open for those iterations' values.
  bool allow_sweeps(std::uint32_t count, bool has_iterations = false);

  // While it is not paced, it begins only so many more rounds.
  static constexpr std::size_t kAnyRounds = ~std::size_t{0};
  void allow_rounds(std::size_t count) { rounds_left_ = count; }
  bool awaits_round() const { return rounds_left_ == 0 && !is_paced_ && !empty(); }

  // A paced sweep for iterations alone, without leave. It follows any present one.
  void sweep_again();

  struct Progress {
    bool has_swept = false;
    bool is_sweeping = false;
    std::size_t passes = 0;  // The blocks swept since it last had leave, over its longest sweep's.
    detail::Slot slot = detail::kNoSlot;
    std::uint64_t ranges_ahead = 0;  // A bit for each of that array's that it has yet to open.
    // In those. A *portion* is a range, or a part of one that has very many records.
    std::uint32_t portions = 0;
    Duration per_portion{};
  };
  Progress progress() const;  // Of paced sweeps.

  struct Given {
    RecordType type;
    std::uint32_t range = 0;
    Piles::Sheet sheet;
  };
  // Takes a portion of the range's iterations. Once none are left, any that come for it are not
  // swept, and wait for take_given(). All given ranges are of one array.
  std::vector<Given> give(detail::Slot slot, std::uint32_t range);
  std::optional<Given> take_given();
  // Until then, what is given still counts.
  void note_passed_on(std::size_t count) {
    count_ -= count, iterations_ -= count, given_count_ -= count;
  }
  bool has_given() const { return given_count_ > 0; }

  // Up to `most` iterations, or all of a block's writes, from the next queue of the sweep. It may
  // wait for the disk. After a fault, records are missing.
  Result<std::optional<Slice>> take(std::size_t most);

  // These three see only what has been opened.
  // Iterations that wait for one block, to be run elsewhere.
  std::vector<Slice> take_for(const placement::BlockRef& block, std::size_t most);
  // The next queues for other blocks.
  std::vector<QueueKey> look_ahead(std::size_t count);
  // With the number of iterations in each.
  std::vector<std::pair<QueueKey, std::size_t>> longest(std::size_t count) const;

  std::size_t size() const { return count_; }
  bool empty() const { return count_ == 0; }
  std::size_t iterations() const { return iterations_; }

 private:
  using Queues = absl::btree_map<QueueKey, Slice>;
  using Lock = std::unique_lock<std::mutex>;
  using PileAt = Piles::Map::const_iterator;

  bool may_run(const QueueKey& key) const { return !(is_paced_ && holds_writes_ && key.writes); }
  Queues::iterator next_queue();
  // Each gives the end if no such pile is due.
  PileAt next_pile(Queues::iterator queue);
  PileAt late_pile(Queues::iterator queue) const;
  Status open(Lock& lock, PileAt pile);
  // The first `runs` of them wait for the next sweep.
  void put_back(const QueueKey& first, const SortedRecords& sorted, std::size_t runs,
                std::uint64_t block_count);
  void begin_sweep();
  void begin_next_sweep();
  std::size_t portion() const;
  bool is_sweeping() const { return is_paced_ && !window_.empty() && !empty(); }
  Slice cut(Queues::iterator queue, std::size_t most);

  workspace::Pager& pager_;
  const std::size_t most_opened_bytes_;
  std::atomic<std::size_t> count_ = 0;  // Of records, opened or not.
  std::atomic<std::size_t> iterations_ = 0;
  std::atomic<std::size_t> given_count_ = 0;
  std::atomic<std::size_t> paged_bytes_ = 0;  // Since room was last made.
  std::atomic<std::size_t> rounds_left_ = kAnyRounds;
  std::atomic<bool> is_paced_ = false;
  // Slices may outlive the queues.
  const std::shared_ptr<Ration<BlockQueues>> opened_bytes_;

  mutable std::mutex mutex_;
  std::condition_variable has_opened_;
  Piles piles_;
  Piles put_back_;
  Piles given_;
  detail::Slot given_slot_ = detail::kNoSlot;
  std::uint64_t given_ranges_ = 0;
  std::optional<bool> next_holds_writes_;  // Set if another paced sweep is to follow.
  Time began_;                             // These five are of the present sweep.
  std::uint64_t opened_ranges_ = 0;
  std::size_t blocks_ = 0;
  std::size_t records_ = 0;
  std::size_t most_iterations_ = 0;
  std::size_t most_blocks_ = 0;  // In any.
  std::size_t blocks_since_leave_ = 0;
  Queues queues_;                            // None is empty.
  std::multiset<QueueKey> opening_;          // The first blocks of piles that threads are opening.
  QueueKey unopened_;                        // This sweep has opened the piles before it.
  QueueKey unfinished_;                      // A pile of which it has opened only some.
  std::deque<QueueKey> window_{QueueKey{}};  // Oldest first. Empty between paced sweeps.
  std::size_t window_blocks_ = 1;
  std::uint32_t sweeps_ = 0;
  bool holds_writes_ = false;
  bool is_between_rounds_ = true;
};

}  // namespace tarn::exchange
