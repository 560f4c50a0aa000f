// Which nodes a worker can reach, for a caller whose loop keeps failing.
#pragma once

#include <vector>

#include "net/transport.hpp"

namespace tarn::worker {

// Gives those that answer it within a few seconds, by any route.
struct WhoAnswers {
  static constexpr net::Method kMethod = 641;
  static constexpr net::Lane kLane = net::Lane::kControl;
  std::vector<NodeId> nodes;
  TARN_FIELDS(nodes)
  using Reply = std::vector<NodeId>;
};

void find_who_answers(net::Transport& transport, WhoAnswers request, Done<WhoAnswers::Reply> done);

}  // namespace tarn::worker
