// One thread's reads of blocks that are not at hand: batched by home, or turned into a copy of the
// block.
#pragma once

#include <absl/container/node_hash_map.h>

#include <vector>

#include "cost/model.hpp"
#include "worker/fiber.hpp"
#include "worker/launch.hpp"

namespace tarn::worker {

class Run;

class Reads {
 public:
  struct Batch {
    NodeId node{};
    Slot slot = 0;
    std::vector<std::uint64_t> addresses;
    Parked fibers;
  };

  // What this thread knows of a block in this launch. All zeros at first.
  struct Route {
    Batch* batch;    // Null if this worker is its home.
    float spent_ns;  // On reading single elements of it.
    cost::BlockUse use;
    NodeId home;
    bool located;
    bool kept;   // An earlier launch left a copy.
    bool noted;  // As read.
  };

  explicit Reads(Run& run);

  // From a fiber, which they may suspend.
  Bits read(const View& view, layout::Place place);
  void copy(const View& view, BlockNumber block);
  Route& route(const View& view, BlockNumber block) {
    workspace::BlockTable<Route>& table = routes_[view.array->spec.slot];
    return table.data() != nullptr && table[block].located ? table[block] : locate(view, block);
  }

  // From the scheduler.
  void begin_slice();
  void send_full() {
    if (full_ != nullptr) send(*std::exchange(full_, nullptr));
  }
  bool send_all();
  std::size_t awaited() const { return awaited_; }

  // The blocks read that nobody has been told of.
  std::vector<workspace::BlockKey>& unreported() { return unreported_; }

 private:
  Route& locate(const View& view, BlockNumber block);
  Bits read_whole(const View& view, layout::Place place);
  void send(Batch& batch);

  Run& run_;
  std::vector<workspace::BlockTable<Route>> routes_;  // By slot.
  absl::node_hash_map<std::pair<NodeId, Slot>, Batch> batches_;
  Batch* full_ = nullptr;
  absl::node_hash_map<workspace::BlockKey, Parked> copying_;
  std::vector<workspace::BlockKey> unreported_;
  std::size_t awaited_ = 0;
  float miss_ns_ = 0;
  std::vector<float> copy_after_ns_;  // By slot.
};

// The same number on every worker.
inline std::uint64_t key_of(const View& view, BlockNumber block) {
  return number(view.array->spec.id) << 32 ^ block;
}

}  // namespace tarn::worker
