// What a program's caller and its workers say to each other.
#pragma once

#include "net/transport.hpp"
#include "worker/outcome.hpp"
#include "worker/stencil/plan.hpp"

namespace tarn::worker {

struct LaunchRef {
  std::uint64_t workspace = 0;
  std::uint32_t number = 0;
  std::uint8_t member = 0;
  // Of the homes by which the request was addressed. It is no part of which launch is meant.
  std::uint32_t epoch = 0;
  TARN_FIELDS(workspace, number, member, epoch)

  auto key() const { return std::tie(workspace, number, member); }
  auto operator<=>(const LaunchRef& other) const { return key() <=> other.key(); }
  bool operator==(const LaunchRef& other) const { return key() == other.key(); }
};

// Runs nothing. It gives the caller a turn in which to read or write blocks itself.
struct Idle {
  TARN_FIELDS()
};

// Lets a loop's finished blocks be uploaded when they have to leave memory.
struct SavePlan {
  CallId transaction;      // That will save its step.
  bool ends_step = false;  // If not, only the blocks of a body that has the habit of writing last.
  TARN_FIELDS(transaction, ends_step)
};

// Its iterations start at the homes of their slices, as those are when the launch begins.
struct Loop {
  catalog::LayoutSpec layout;
  std::optional<NodeId> lone_runner;  // If set, they all start there instead.
  std::optional<stencil_form::Pass> stencil;
  std::optional<SavePlan> save;
  // In a convoy: an array with this layout, which it probably reads through. If that is on disk,
  // the loop waits for the others' first sweep, and goes along with it.
  Slot scanned = detail::kNoSlot;
  TARN_FIELDS(layout, lone_runner, stencil, save, scanned)
};

// `on` outside a body.
struct SingleCall {
  NodeId runner{};
  TARN_FIELDS(runner)
};

// A worker that is home to a silent one's groups from now on, and runs its pieces. See peers.hpp.
struct StandIn {
  NodeId silent{};
  NodeId node{};
  TARN_FIELDS(silent, node)
};

// What a worker must know of a workspace before it can take part in a launch.
struct Briefing {
  workspace::WorkspaceSpec spec;
  placement::HomeTable homes;
  TARN_FIELDS(spec, homes)
};

// Goes to every home of the workspace, and every runner. A worker replies once it has nothing to
// do and its writes have reached their homes, and goes on serving the others. In a loop it may
// reply sooner, with a census. It may be sent again, with more stand-ins.
struct StartLaunch {
  static constexpr net::Method kMethod = 600;
  static constexpr net::Lane kLane = net::Lane::kControl;
  std::uint64_t workspace = 0;
  std::uint32_t epoch = 0;           // Of the homes with which it begins.
  std::optional<Briefing> briefing;  // Unless all of `nodes` have had it in that epoch.
  workspace::Turn turn;
  Slot slots = 1;                 // More than any handle's slot.
  std::uint64_t most_blocks = 0;  // In any array that a handle may refer to.
  std::vector<NodeId> nodes;      // All that get this launch.
  std::set<ArrayId> written;      // By the launch before.
  placement::Policy policy;
  std::int64_t patience_ms = 0;  // For calls between workers.
  std::variant<Idle, Loop, SingleCall> kind;
  Job job;
  std::vector<StandIn> stand_ins;  // Named since it began. Each raises the epoch.
  // One thread of the one runner starts each iteration, in row-major order, once the last has
  // ended. None is suspended, abandoned or tried twice. Never set for a stencil.
  bool serial = false;
  std::vector<std::uint64_t> closes;  // Earlier workspaces, as by CloseWorkspace.
  // Loops that share a turn are a *convoy*. Each has its own messages, and none sees the others'
  // writes.
  std::uint8_t members = 1;
  TARN_FIELDS(workspace, epoch, briefing, turn, slots, most_blocks, nodes, written, policy,
              patience_ms, kind, job, stand_ins, serial, closes, members)
  using Reply = Outcome;

  LaunchRef ref() const { return {workspace, turn.launch, turn.member, epoch}; }
};

// Answers a census of all the launch's workers. They reply as they do to StartLaunch.
struct FollowPlan {
  static constexpr net::Method kMethod = 651;
  static constexpr net::Lane kLane = net::Lane::kControl;
  LaunchRef launch;
  placement::Plan plan;
  TARN_FIELDS(launch, plan)
  using Reply = Outcome;
};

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

// The caller's own writes.
struct Deliver {
  static constexpr net::Method kMethod = 604;
  static constexpr net::Lane kLane = net::Lane::kBulk;
  LaunchRef launch;
  std::uint64_t id = 0;  // Random, so that a duplicate is known.
  std::vector<workspace::BlockWrites> writes;
  TARN_FIELDS(launch, id, writes)
  using Reply = Nothing;
};

// Uploads and stages what a step wrote to this home's blocks.
struct SaveStep {
  static constexpr net::Method kMethod = 605;
  static constexpr net::Lane kLane = net::Lane::kControl;
  LaunchRef after;  // Above the step's launches, and not above any later step's.
  std::uint32_t step = 0;
  CallId transaction;
  bool overlapped = false;  // The program runs on meanwhile.
  TARN_FIELDS(after, step, transaction, overlapped)
  struct Reply {
    std::map<GroupId, store::Staged> staged;
    blocks::BlockSets depends_on;
    TARN_FIELDS(staged, depends_on)
  };
};

// The reply comes once the workspace's memory and disk are free.
struct CloseWorkspace {
  static constexpr net::Method kMethod = 606;
  static constexpr net::Lane kLane = net::Lane::kControl;
  std::uint64_t workspace = 0;
  TARN_FIELDS(workspace)
  using Reply = Nothing;
};

// Gives about what fraction of this worker's part of its newest loop has been started. A stencil
// can't tell.
struct GetProgress {
  static constexpr net::Method kMethod = 640;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = std::optional<double>;
  TARN_FIELDS()
};

// Whether the worker's disk is too full for it to spill anything.
struct IsDiskFull {
  static constexpr net::Method kMethod = 643;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = bool;
  TARN_FIELDS()
};

std::size_t bytes_in(const workspace::BlockWrites& writes);

// Sorts writes into messages of bounded size for their homes, and notes in `outcome` what they
// touch. If one has no home, it says so there and gives no messages.
std::vector<std::pair<NodeId, Deliver>> address_writes(std::vector<workspace::BlockWrites> writes,
                                                       const workspace::Snapshot& snapshot,
                                                       LaunchRef launch, Outcome& outcome);

}  // namespace tarn::worker
