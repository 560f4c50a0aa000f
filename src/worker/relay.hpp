// Launches beyond 32 nodes go down a tree of workers, which merge the outcomes on the way up.
#pragma once

#include "worker/host.hpp"
#include "worker/protocol/launches.hpp"

namespace tarn::worker {

// Asks a worker to start a launch, or to pass on a plan, to `nodes`, which include its own. It
// replies once all have, or at the first fault. The launch needs the relay anyway, so there is no
// way round one that is silent: the caller starts again without it.
struct RelayLaunch {
  static constexpr net::Method kMethod = 607;
  static constexpr net::Lane kLane = net::Lane::kControl;
  std::vector<NodeId> nodes;
  std::int64_t patience_ms = 0;
  Job job;  // For merging a reduction's partial results.
  bool is_plan = false;
  Buffer message;  // A PackedLaunch or FollowPlan, which a relay need not read.
  TARN_FIELDS(nodes, patience_ms, job, is_plan, message)
  using Reply = Outcome;
};

// At most 32 requests, whose replies together are the outcome of the launch on all of its nodes.
std::vector<net::Request> launch_requests(ProgramId program, const StartLaunch& launch,
                                          const std::optional<placement::Plan>& plan = {});

void relay(Host& host, RelayLaunch request, Done<Outcome> done);

}  // namespace tarn::worker
