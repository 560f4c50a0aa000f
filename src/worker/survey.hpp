// Finds out whether a loop's iterations should go to their data, and where, by running a sample of
// them as far as their first read or call.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "placement/spread.hpp"
#include "worker/launch.hpp"

namespace tarn::worker {

class Run;

// What an iteration needs first: an element of this array, or an `on` that names one.
struct Errand {
  Slot slot = detail::kNoSlot;
  bool calls = false;

  bool operator==(const Errand&) const = default;
};

// The last plan that a thread made. The workers that it chose may have kept their copies.
struct LastPlan {
  LaunchRef launch;
  Slot slot = detail::kNoSlot;
  placement::Plan plan;
};

class Survey {
 public:
  explicit Survey(Run& run) : run_(run) {}

  // From the scheduler, before any other fiber. True if the iterations are scattered over many
  // blocks, and can be stopped at the first.
  bool find_errand();
  placement::Plan plan();
  const Errand& errand() const { return errand_; }

  // From a fiber of the sample. The first returns whether the sample goes on.
  bool note(Errand errand, BlockNumber block);
  void spoil() { is_spoilt_ = true; }

 private:
  void run(std::vector<std::uint64_t> sources, Index each, bool consecutive);

  Run& run_;
  Errand errand_;
  bool is_spoilt_ = false;
  Index noted_ = 0;
  Index jumps_ = 0;  // From one block to another.
  BlockNumber last_ = 0;
  absl::flat_hash_map<BlockNumber, Index> counts_;
};

}  // namespace tarn::worker
