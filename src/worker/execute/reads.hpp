// One thread's reads of blocks that are not at hand, by iterations that stay here: batched by home,
// or turned into a copy of the block.
#pragma once

#include <absl/container/node_hash_map.h>

#include <vector>

#include "placement/model.hpp"
#include "worker/execute/fiber.hpp"
#include "worker/execute/strip.hpp"
#include "worker/launch/launch.hpp"

namespace tarn::worker {

class ThreadScheduler;

class Reads {
 public:
  struct ReadBatch {
    NodeId node{};
    Slot slot = 0;
    std::vector<std::uint64_t> addresses;
    Parked fibers;
    std::uint32_t requests = 0;  // On their way.
  };

  // What this thread knows of a block in this launch. All zeros at first.
  struct Route {
    ReadBatch* batch;  // Null if this worker is its home.
    float spent_ns;    // On reading single elements of it.
    placement::BlockUse use;
    std::uint32_t misses;
    float round_trips;          // Its share of those waited for, since they last earned a copy.
    std::uint32_t shift;        // The low bits of Layout::shift_of().
    std::uint32_t last_offset;  // That was missed,
    std::uint32_t hint;         // and where it was in the array's Prefetch.
    NodeId home;
    bool located;
    bool kept;    // An earlier launch left a copy.
    bool noted;   // As read,
    bool logged;  // and in the launch's ReadLog.
    bool loaded;  // This thread has had it at hand.
  };

  explicit Reads(ThreadScheduler& thread);

  // From a fiber, which they may suspend.
  Bits read(Slot slot, const Point4& index);
  Bits read_absent(const View& view, BlockNumber block, std::uint64_t shifted);
  // As the snapshot has it.
  Bits read(const View& view, layout::Place place) {
    if (const std::byte* block = view.find(place.block))
      return view.array->load(block, place.offset);
    ReadBatch* batch = batch_for(view, place.block, route(view, place.block));
    return batch != nullptr ? await(*batch, place) : read_whole(view, place);
  }
  // A box as the snapshot has it, in row-major order. Its blocks are copied, and the thread waits.
  void get(const View& view, const layout::Region& box, std::byte* values);
  // Counts a miss of another home's block, and says whether those have cost as much as a copy.
  bool has_earned_copy(const View& view, BlockNumber block) {
    return batch_for(view, block, route(view, block)) == nullptr;
  }
  // These two are for the block that a call names. Any block that is at hand counts as read, and
  // the call may only write it. So it comes to hand only once it has been read.
  void copy_when_read(const View& view, BlockNumber block);
  void take_if_read(const View& view, BlockNumber block, const Buffer& contents);
  // Where to fetch a part of a block from. Nowhere if the block is at hand, as it is if the model
  // has chosen a copy.
  std::optional<NodeId> source_of_part(const View& view, BlockNumber block);
  // It may be forgotten once another is asked for, as by other fibers while this one is suspended.
  Route& route(const View& view, BlockNumber block) {
    workspace::BlockTable<Route>& table = arrays_[view.array->spec.slot].routes;
    return table.data() != nullptr && table[block].located ? table[block] : locate(view, block);
  }

  // From the scheduler.
  void begin_slice();
  // From now on, each block of the array is copied at its first miss.
  void copy_eagerly(Slot slot) { arrays_[slot].copy_after_ns = kAtOnce; }
  void send_full() {
    if (full_ != nullptr) send(*std::exchange(full_, nullptr));
  }
  bool send_all();
  std::size_t awaited() const { return awaited_; }
  // Whether so many reads are on their way that no more iterations should start.
  bool is_crowded() const {
    return awaited_ >= kMostAwaited || bytes_copying_ > most_copying_ || prefetching_.count() > 0;
  }
  static constexpr std::size_t kMostAwaited = 1 << 14;

  // A block is logged if a shipped call has read it, or could do so unseen as it is at hand.
  void note(const workspace::BlockKey& key, bool logs);
  // Shipped calls have come to this thread.
  void begin_serving() { is_serving_ = true; }
  // The blocks read since this thread's last report.
  std::vector<workspace::BlockKey>& unreported() { return unreported_; }

 private:
  static constexpr float kAtOnce = -1;
  static constexpr float kScatteredShare = 0.02F;
  static constexpr std::uint32_t kHotMisses = 1500;

  // What this thread knows of an array in this launch.
  struct ArrayReads {
    workspace::BlockTable<Route> routes;
    // Instead, for a vast array. In a table, each scattered read would take a page.
    absl::node_hash_map<BlockNumber, Route> sparse_routes;
    float copy_after_ns = 0;
    std::uint32_t blocks_missed = 0;  // Of other homes,
    std::uint32_t blocks_copied = 0;  // and how many of those have earned a copy.
    std::shared_ptr<Prefetch> prefetch;
    std::size_t hits = 0;  // These two are not yet passed on to it.
    std::vector<std::uint64_t> misses;
    std::unique_ptr<Strip> strip;  // Once a box has found that many of its blocks had left memory.
  };

  // Null if the block is at hand, or should be brought there. `is_near` the block's last miss.
  ReadBatch* batch_for(const View& view, BlockNumber block, Route& known, bool is_near = false);
  std::optional<Bits> find_prefetched(const View& view, layout::Place place);
  void attend_prefetches();
  void copy(const View& view, BlockNumber block);
  std::size_t get_from_blocks(const View& view, const layout::Region& box, std::byte* values);
  void ask_ahead(const View& view, const layout::Region& box);
  Bits read_whole(const View& view, layout::Place place);
  bool is_cheaper_alone(const View& view, BlockNumber block);
  Bits fetch_alone(const View& view, layout::Place place);
  Bits read_unshared(const View& view, layout::Place place);  // By one that can't be suspended.
  Bits await(ReadBatch& batch, layout::Place place);
  const std::byte* read_from_part(const View& view, const Point4& index);
  Route& locate(const View& view, BlockNumber block);
  ReadBatch& batch_to(NodeId node, Slot slot);
  void spread(Route& known, const View& view, BlockNumber block);
  void note(Route& known, const workspace::BlockKey& key, bool comes_to_hand);
  void charge_round_trip(const ReadBatch& batch);
  void send(ReadBatch& batch);
  ReadBatch* batch_for_disk(const workspace::BlockKey& key, Route& known);

  ThreadScheduler& thread_;
  std::vector<ArrayReads> arrays_;      // By slot.
  std::vector<Slot> prefetched_slots_;  // Those that have a Prefetch.
  Parked prefetching_;
  absl::node_hash_map<std::pair<NodeId, Slot>, ReadBatch> batches_;
  ReadBatch* full_ = nullptr;
  Route* last_route_ = nullptr;
  absl::node_hash_map<workspace::BlockKey, Parked> copying_;
  std::vector<workspace::BlockKey> unreported_;
  std::size_t awaited_ = 0;
  std::size_t bytes_copying_ = 0;
  std::size_t most_copying_ = 0;
  std::size_t sent_ = 0;  // The part of those that are on their way.
  bool is_serving_ = false;
  float miss_ns_ = 0;
};

}  // namespace tarn::worker
