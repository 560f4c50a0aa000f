// Tells a node whose link is full from one that is silent: its pings are late, but its peers go on
// hearing from it.
#pragma once

#include "net/frame.hpp"

namespace tarn::net {

// Whether anything has come from `node` within that time.
struct HasHeard {
  static constexpr Method kMethod = kHasHeard;
  static constexpr Lane kLane = Lane::kControl;
  NodeId node{};
  std::int64_t lately_ns = 0;
  TARN_FIELDS(node, lately_ns)
  using Reply = bool;
};

}  // namespace tarn::net
