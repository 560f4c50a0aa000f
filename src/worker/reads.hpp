// One thread's reads of blocks that are not at hand: batched by home, or turned into a copy of the
// block. Those of this home's blocks that have left memory are batched by block.
#pragma once

#include <absl/container/node_hash_map.h>

#include <map>
#include <vector>

#include "placement/model.hpp"
#include "worker/fiber.hpp"
#include "worker/launch.hpp"
#include "worker/replays.hpp"

namespace tarn::worker {

class Run;

class Reads {
 public:
  struct Batch {
    NodeId node{};
    Slot slot = 0;
    std::vector<std::uint64_t> addresses;  // Of the suspended.
    Parked fibers;
    std::vector<std::uint64_t> abandoned_addresses;
    Abandoned abandoned;
    std::uint32_t requests = 0;  // On their way.
    bool is_for_disk = false;
  };

  // What this thread knows of a block in this launch. All zeros at first.
  struct Route {
    Batch* batch;    // Null if this worker is its home.
    float spent_ns;  // On reading single elements of it.
    placement::BlockUse use;
    std::uint32_t misses;
    std::uint32_t shift;  // The low bits of Layout::shift_of().
    NodeId home;
    bool located;
    bool kept;    // An earlier launch left a copy.
    bool noted;   // As read,
    bool logged;  // and in the launch's ReadLog.
    bool loaded;  // This thread has had it at hand.
  };

  explicit Reads(Run& run);

  // From a fiber, which they may suspend.
  Bits read(const View& view, layout::Place place) {
    Batch* batch = batch_for(view, place.block, route(view, place.block));
    return batch != nullptr ? await(*batch, place) : read_whole(view, place);
  }
  // Null if the block is at hand, or should be brought there.
  Batch* batch_for(const View& view, BlockNumber block, Route& known) {
    if (view.find(block) != nullptr) return nullptr;
    const Slot slot = view.array->spec.slot;
    if (!known.noted || (is_serving_ && !known.logged)) [[unlikely]]
      note(known, {slot, block}, false);
    if (known.batch == nullptr) return batch_for_disk({slot, block}, known);
    // Scattered reads of a copy would miss the cache one by one, which costs about what gathering
    // them does.
    known.spent_ns +=
        std::exchange(last_route_, &known) == &known ? miss_ns_ : kScatteredShare * miss_ns_;
    if (++known.misses == kHotMisses) [[unlikely]]
      spread(known, view, block);
    return known.spent_ns > copy_after_ns_[slot] ? nullptr : known.batch;
  }
  Bits read_whole(const View& view, layout::Place place);
  Bits await(Batch& batch, layout::Place place);
  // Returns where the iteration is to be noted.
  Abandoned& await_replay(Batch& batch, layout::Place place) {
    batch.abandoned_addresses.push_back(address_of(place));
    if (batch.abandoned_addresses.size() == kBatchReplays) full_ = &batch;
    ++awaited_;
    return batch.abandoned;
  }
  bool has_full() const { return full_ != nullptr; }
  void copy(const View& view, BlockNumber block);
  // Where to fetch a part of a block from. Nowhere if the block is at hand, as it is once its parts
  // have cost enough.
  std::optional<NodeId> source_of_part(const View& view, BlockNumber block, std::size_t bytes);
  Route& route(const View& view, BlockNumber block) {
    workspace::BlockTable<Route>& table = routes_[view.array->spec.slot];
    return table.data() != nullptr && table[block].located ? table[block] : locate(view, block);
  }

  // From the scheduler.
  void begin_slice();
  void send_full() {
    if (full_ == nullptr) return;
    Batch& batch = *std::exchange(full_, nullptr);
    if (!batch.is_for_disk) send(batch);
  }
  bool send_all();
  // Answers those who wait for a block of this home that has come to hand.
  bool waits_for(const workspace::BlockKey& key) const { return on_disk_.contains(key); }
  void answer_from(const workspace::BlockKey& key);
  std::size_t awaited() const { return awaited_; }
  // Whether so many reads are on their way that no more iterations should start.
  bool is_crowded() const { return awaited_ >= kMostAwaited || bytes_copying_ > most_copying_; }
  static constexpr std::size_t kMostAwaited = 1 << 17;

  // A block is logged if a shipped call has read it, or could do so unseen as it is at hand.
  void note(const workspace::BlockKey& key, bool logs);
  // Shipped calls have come to this thread.
  void begin_serving() { is_serving_ = true; }
  // The blocks read since this thread's last report.
  std::vector<workspace::BlockKey>& unreported() { return unreported_; }

 private:
  static constexpr std::size_t kBatchReplays = 8192;
  static constexpr float kScatteredShare = 0.02F;
  static constexpr std::uint32_t kHotMisses = 1500;

  Route& locate(const View& view, BlockNumber block);
  Batch& batch_to(NodeId node, Slot slot);
  void spread(Route& known, const View& view, BlockNumber block);
  void note(Route& known, const workspace::BlockKey& key, bool comes_to_hand);
  void send(Batch& batch);
  Batch* batch_for_disk(const workspace::BlockKey& key, Route& known);
  bool read_next_block();

  Run& run_;
  std::vector<workspace::BlockTable<Route>> routes_;  // By slot.
  absl::node_hash_map<std::pair<NodeId, Slot>, Batch> batches_;
  Batch* full_ = nullptr;
  std::map<workspace::BlockKey, Batch> on_disk_;
  Route* last_route_ = nullptr;
  absl::node_hash_map<workspace::BlockKey, Parked> copying_;
  std::vector<workspace::BlockKey> unreported_;
  std::size_t awaited_ = 0;
  std::size_t bytes_copying_ = 0;
  std::size_t most_copying_ = 0;
  std::size_t sent_ = 0;  // The part of those that are on their way.
  bool is_serving_ = false;
  float miss_ns_ = 0;
  std::vector<float> copy_after_ns_;  // By slot.
};

// The same number on every worker.
inline std::uint64_t key_of(const View& view, BlockNumber block) {
  return number(view.array->spec.id) << 32 ^ block;
}

}  // namespace tarn::worker
