// What the caller asks and tells workers about one that has fallen silent, or may be in the way.
#pragma once

#include "placement/stance.hpp"
#include "worker/protocol/launch_ref.hpp"

namespace tarn::worker {

// What this worker knows of a node that the caller finds silent.
struct AskAbout {
  static constexpr net::Method kMethod = 622;
  static constexpr net::Lane kLane = net::Lane::kControl;
  LaunchRef launch;
  NodeId node{};
  std::int64_t lately_ns = 0;
  TARN_FIELDS(launch, node, lately_ns)
  struct Reply {
    bool can_spare = false;  // The launch could go on with a stand-in for it.
    bool heard = false;      // A request or a reply has come from it lately.
    TARN_FIELDS(can_spare, heard)
  };
};

// For a caller that would know whether all are waiting for one node.
struct TellStance {
  static constexpr net::Method kMethod = 644;
  static constexpr net::Lane kLane = net::Lane::kControl;
  std::uint64_t workspace = 0;
  TARN_FIELDS(workspace)
  using Reply = placement::Stance;
};

// A worker that is home to a silent one's groups from now on, and runs its pieces. See peers.hpp.
struct StandIn {
  NodeId silent{};
  NodeId node{};
  TARN_FIELDS(silent, node)
};

}  // namespace tarn::worker
