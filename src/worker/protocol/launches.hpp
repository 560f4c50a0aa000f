// How the caller starts a launch, and takes it to its end.
#pragma once

#include "base/thresholds.hpp"
#include "placement/tries.hpp"
#include "worker/outcome.hpp"
#include "worker/protocol/saves.hpp"
#include "worker/protocol/silence.hpp"
#include "worker/stencil/plan.hpp"
#include "worker/workspace/layer.hpp"

namespace tarn::worker {

// Runs nothing. It gives the caller a turn in which to read or write blocks itself.
struct Idle {
  TARN_FIELDS()
};

// Its iterations start at the homes of their slices, as those are when the launch begins.
struct LaunchedLoop {
  catalog::LayoutSpec layout;
  std::optional<NodeId> lone_runner;  // If set, they all start there instead.
  std::optional<stencil_form::Pass> stencil;
  std::optional<SavePlan> save;
  // In a convoy: an array with this layout, which it probably reads through. If that is on disk,
  // the loop waits for the others' first sweep, and goes along with it.
  Slot scanned = detail::kNoSlot;
  placement::LoopTry tried;
  TARN_FIELDS(layout, lone_runner, stencil, save, scanned, tried)
};

// Until a first try has lasted this long, its workers seal nothing.
inline Duration least_sealed(const placement::Policy& policy) {
  return Duration(
      policy.kind == placement::Policy::Kind::kRandom ? 0 : threshold(Threshold::kNsBeforeSeal));
}

// The operation will not be tried again.
struct ForgetSealed {
  static constexpr net::Method kMethod = 656;
  static constexpr net::Lane kLane = net::Lane::kControl;
  std::uint64_t operation = 0;
  TARN_FIELDS(operation)
  using Reply = Nothing;
};

// `on` outside a body.
struct SingleCall {
  NodeId runner{};
  TARN_FIELDS(runner)
};

// What a worker must know of a workspace before it can take part in a launch.
struct Briefing {
  workspace::WorkspaceSpec spec;
  placement::HomeTable homes;
  TARN_FIELDS(spec, homes)
};

// Goes to every home of the workspace, and every runner. A worker replies once it has nothing to
// do and its writes have reached their homes, and goes on serving the others. In a loop it may
// reply sooner, with a load report.
struct StartLaunch {
  static constexpr net::Method kMethod = 600;
  static constexpr net::Lane kLane = net::Lane::kControl;
  std::uint64_t workspace = 0;
  std::optional<Briefing> briefing;  // Unless all of `nodes` have had it.
  workspace::Turn turn;
  Slot slots = 1;                 // More than any handle's slot.
  std::uint64_t most_blocks = 0;  // In any array that a handle may refer to.
  std::vector<NodeId> nodes;      // All that get this launch.
  std::set<ArrayId> written;      // By the launch before.
  placement::Policy policy;
  std::int64_t patience_ms = 0;  // For calls between workers.
  std::variant<Idle, LaunchedLoop, SingleCall> kind;
  Job job;
  // One thread of the one runner starts each iteration, in row-major order, once the last has
  // ended. None is suspended, abandoned or tried twice. Never set for a stencil.
  bool serial = false;
  std::vector<std::uint64_t> closes;  // Earlier workspaces, as by CloseWorkspace.
  // Loops that share a turn are a *convoy*. Each has its own messages, and none sees the others'
  // writes.
  std::uint8_t members = 1;
  TARN_FIELDS(workspace, briefing, turn, slots, most_blocks, nodes, written, policy, patience_ms,
              kind, job, serial, closes, members)
  using Reply = Outcome;

  LaunchRef ref() const { return {workspace, turn.launch, turn.member}; }
};

// Answers a load report of all the launch's workers. They reply as they do to StartLaunch.
struct FollowPlan {
  static constexpr net::Method kMethod = 651;
  static constexpr net::Lane kLane = net::Lane::kControl;
  LaunchRef launch;
  placement::Plan plan;
  TARN_FIELDS(launch, plan)
  using Reply = Outcome;
};

// Gives about what fraction of this worker's part of its newest loop has been started. A stencil
// can't tell.
struct GetProgress {
  static constexpr net::Method kMethod = 640;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = std::optional<double>;
  TARN_FIELDS()
};

}  // namespace tarn::worker
