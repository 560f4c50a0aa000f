// Evens out the end of a round. A thread that has run out of visitors offers help to a worker that
// has yet to answer it, and that worker passes some of its own visitors on.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "worker/lobby.hpp"

namespace tarn::worker {

class Run;

class Relief {
 public:
  explicit Relief(Run& run) : run_(run) {}

  // When the thread has nothing to do. Returns whether it has made an offer.
  bool offer();
  void note_work() { refused_.clear(); }
  // Answers another's offer: whether it has been sent any.
  bool accept(NodeId helper);

 private:
  void forward(NodeId helper, Party& party, std::vector<std::pair<BlockNumber, Segment>> segments);

  Run& run_;
  bool is_offering_ = false;
  absl::flat_hash_set<NodeId> refused_;  // Since this thread last had work.
};

}  // namespace tarn::worker
