// A reply may wait for its neighbours' on the way up a tree of nodes, and its Moment is then too
// late. So the program learns how each worker's clock stands to its own, from the quickest reply.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "history/part.hpp"

namespace tarn::history {

class Clocks {
 public:
  // When the part was done, of a launch or save that began then.
  Time done_at(const Part& part, Time began) {
    constexpr int kTimePerDrift = 10'000;
    const Duration on_worker(part.done_ns);
    const Known heard{part.done.time - on_worker, began};
    Known& known = known_.try_emplace(part.node, heard).first->second;
    const Time zero = known.zero + (began - known.at) / kTimePerDrift;
    // If it seems to have been done before it was asked, its machine has restarted.
    const bool is_better = zero < heard.zero && zero + on_worker >= began;
    known = is_better ? Known{zero, began} : heard;
    return known.zero + on_worker;
  }

 private:
  struct Known {
    Time zero;  // When the worker's clock showed 0, at the latest.
    Time at;
  };

  absl::flat_hash_map<NodeId, Known> known_;
};

}  // namespace tarn::history
