// What the caller asks workers about one that has fallen silent, or may be in the way.
#pragma once

#include "placement/stance.hpp"
#include "worker/protocol/launch_ref.hpp"

namespace tarn::worker {

// Whether a request or a reply has lately come from a node that the caller finds silent.
struct AskAbout {
  static constexpr net::Method kMethod = 622;
  static constexpr net::Lane kLane = net::Lane::kControl;
  LaunchRef launch;
  NodeId node{};
  std::int64_t lately_ns = 0;
  TARN_FIELDS(launch, node, lately_ns)
  using Reply = bool;
};

// For a caller that would know whether all are waiting for one node.
struct TellStance {
  static constexpr net::Method kMethod = 644;
  static constexpr net::Lane kLane = net::Lane::kControl;
  std::uint64_t workspace = 0;
  TARN_FIELDS(workspace)
  using Reply = placement::Stance;
};

}  // namespace tarn::worker
