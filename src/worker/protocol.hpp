// What a program's caller and its workers say to each other.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "net/traffic.hpp"
#include "net/transport.hpp"
#include "placement/planner.hpp"
#include "process_state/ambient/settings.hpp"
#include "process_state/ambient/used_files.hpp"
#include "worker/code_address.hpp"
#include "worker/diagnostics/output.hpp"
#include "worker/exchange/router.hpp"
#include "worker/math_error.hpp"
#include "worker/stencil/plan.hpp"
#include "worker/workspace/workspace.hpp"

namespace tarn::worker {

using detail::Bits;
using detail::Point4;
using detail::Slot;

// The most bytes in a body with its arguments, or in a result.
inline constexpr std::size_t kMaxPackedBytes = std::size_t{512} << 20;

struct LaunchRef {
  std::uint64_t workspace = 0;
  std::uint32_t number = 0;
  TARN_FIELDS(workspace, number)

  auto operator<=>(const LaunchRef&) const = default;
};

// Runs nothing. It gives the caller a turn in which to read or write blocks itself.
struct Idle {
  TARN_FIELDS()
};

struct Loop {
  catalog::LayoutSpec layout;
  std::vector<std::pair<GroupId, NodeId>> runners;  // Where each group's iterations start.
  std::optional<stencil_form::Pass> stencil;
  TARN_FIELDS(layout, runners, stencil)
};

// `on` outside a body.
struct SingleCall {
  NodeId runner{};
  TARN_FIELDS(runner)
};

struct Failure {
  Index iteration = 0;  // Its row-major position.
  std::string cause;
  bool crashed = false;  // The worker can't be trusted any more.
  Reason reason = Reason::kNone;
  bool is_overrun = false;  // It has not failed, but lower ones are to run without it.
  TARN_FIELDS(iteration, cause, crashed, reason, is_overrun)
};

// An iteration that has kept its thread for long. It may be waiting for a lower one to set a
// global, and that for the thread.
struct Overrun {
  static constexpr Index kOfTile = std::numeric_limits<Index>::max();  // Whose index is not known.
  // How often a stencil or a single call is asked about one.
  static constexpr Duration kBetweenLooks = std::chrono::milliseconds(250);

  Index iteration = 0;
  std::int64_t ns = 0;
  TARN_FIELDS(iteration, ns)
};

// What to run: all that the caller needs to keep in order to run it again.
struct Job {
  CodeAddress kernel;
  Buffer packed;
  Buffer globals;
  std::uint64_t mathematics = 0;  // The caller's fingerprint.
  ambient::Settings ambient;
  bool is_rehearsal = false;  // See execute/rehearsal.hpp.
  // Of a try that was cut short. A parallel launch then runs only the iterations before it.
  std::optional<Failure> known_failure;
  // If set, a parallel launch is cut short for an Overrun of a higher iteration than this.
  std::optional<Index> watched_after;
  TARN_FIELDS(kernel, packed, globals, mathematics, ambient, is_rehearsal, known_failure,
              watched_after)
};

// A reduction's partial results. Those of an ordered one are nodes of a binary tree over its
// chunks.
struct Partial {
  std::uint64_t first_chunk = 0;
  std::uint64_t chunks = 1;
  std::vector<std::byte> bytes;
  TARN_FIELDS(first_chunk, chunks, bytes)
};

// What became of the calls made by one `on` in the source.
struct SiteReport {
  std::uint64_t here = 0;
  std::uint64_t fetched = 0;
  std::uint64_t shipped = 0;
  std::uint64_t shipped_to_copy = 0;
  std::uint64_t bytes_shipped = 0;
  // The model's estimates, summed over all calls.
  double body_ns = 0;
  double reads = 0;
  // Its reasons, summed over the calls for which it compared shipping and fetching.
  std::uint64_t priced = 0;
  std::uint64_t owner_hot = 0;
  std::uint64_t link_bound = 0;
  double ship_ns = 0;
  double fetch_ns = 0;
  TARN_FIELDS(here, fetched, shipped, shipped_to_copy, bytes_shipped, body_ns, reads, priced,
              owner_hot, link_bound, ship_ns, fetch_ns)

  std::uint64_t calls() const { return here + fetched + shipped + shipped_to_copy; }
  void add(const SiteReport& other);
};

// What crossed the network for the sake of one array.
struct Moved {
  std::uint64_t iterations = 0;  // To its blocks.
  std::uint64_t iteration_bytes = 0;
  std::uint64_t elements_fetched = 0;
  std::uint64_t bytes_copied = 0;
  std::uint64_t write_bytes = 0;
  TARN_FIELDS(iterations, iteration_bytes, elements_fetched, bytes_copied, write_bytes)

  void add(const Moved& other);
};

// What else a launch moved and measured.
struct Traffic {
  std::map<std::string, Moved> arrays;  // By name.
  placement::Decisions decisions;
  std::uint64_t iterations_lent = 0;
  std::uint64_t threads = 0;
  double round_trip_ns = 0;  // The estimates at the end, summed over the threads.
  double ns_per_byte = 0;
  double queued_ns = 0;  // How long a single call waited for a thread, and then took.
  double ran_ns = 0;
  TARN_FIELDS(arrays, decisions, iterations_lent, threads, round_trip_ns, ns_per_byte, queued_ns,
              ran_ns)

  void add(const Traffic& other);
};

// What running a launch came to, on one thread, on one worker or on all.
// One worker's part of a serial loop. See segments.hpp.
struct Segment {
  Index first = 0;
  std::uint64_t entry = 0;  // Fingerprints of the bodies' state.
  std::uint64_t exit = 0;
  TARN_FIELDS(first, entry, exit)
};

struct Outcome {
  // Not ok if the launch was given up, and is to be run again in another workspace.
  Status status;
  std::optional<NodeId> suspect;  // The node that failed to answer.
  std::optional<GroupId> needed;  // A group that was touched, and is not in the snapshot.
  bool needs_new_workers = false;

  std::optional<Failure> failure;  // The lowest iteration's.
  bool is_cut_short = false;       // Unless so: lower iterations may not have ended.
  std::optional<Overrun> overrun;  // The lowest.
  std::vector<Partial> partials;   // For a single call, its result.
  blocks::BlockSets read;
  blocks::BlockSets overwritten;  // In full.
  std::set<GroupId> groups_written;
  std::set<ArrayId> arrays_written;
  std::map<std::string, SiteReport> sites;  // By file, line and size class.
  Traffic traffic;
  Buffer statics;  // What bodies wrote to static variables, for the caller.
  std::optional<ambient::ThreadState> thread;  // As a serial launch has left it.
  MathError math_error;                        // The latest.
  int raised_flags = 0;  // By a parallel launch, if the program may read them without a call.
  std::vector<Segment> segments;
  diagnostics::Output output;
  ambient::UsedFiles files;
  // Unless this shows that the launch has ended, the rest is incomplete.
  placement::Census census;
  TARN_FIELDS(status, suspect, needed, needs_new_workers, failure, is_cut_short, overrun, partials,
              read, overwritten, groups_written, arrays_written, sites, traffic, statics, thread,
              math_error, raised_flags, segments, output, files, census)

  void add(Outcome other);
  // For a launch that comes after those so far, as a stencil's next pass does.
  void append(Outcome later);
};

// A worker that is home to a silent one's groups from now on, and runs its pieces. See peers.hpp.
struct StandIn {
  NodeId silent{};
  NodeId node{};
  TARN_FIELDS(silent, node)
};

// Goes to every home of the workspace, and every runner. A worker replies once it has nothing to
// do and its writes have reached their homes, and goes on serving the others. In a loop it may
// reply sooner, with a census. It may be sent again, with more stand-ins.
struct StartLaunch {
  static constexpr net::Method kMethod = 600;
  static constexpr net::Lane kLane = net::Lane::kControl;
  std::uint64_t workspace = 0;
  std::optional<workspace::WorkspaceSpec> spec;  // Unless all of `nodes` have had it.
  workspace::Turn turn;
  Slot slots = 1;                 // More than any handle's slot.
  std::uint64_t most_blocks = 0;  // In any array that a handle may refer to.
  std::vector<NodeId> nodes;      // All that get this launch.
  std::set<ArrayId> written;      // By the launch before.
  placement::Policy policy;
  std::int64_t patience_ms = 0;  // For calls between workers.
  std::variant<Idle, Loop, SingleCall> kind;
  Job job;
  std::vector<StandIn> stand_ins;  // All of the workspace's.
  // One thread of the one runner starts each iteration, in row-major order, once the last has
  // ended. None is suspended, abandoned or tried twice. Never set for a stencil.
  bool serial = false;
  std::vector<std::uint64_t> closes;  // Earlier workspaces, as by CloseWorkspace.
  TARN_FIELDS(workspace, spec, turn, slots, most_blocks, nodes, written, policy, patience_ms, kind,
              job, stand_ins, serial, closes)
  using Reply = Outcome;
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

// Replies between workers carry what the cost model needs.
struct Load {
  float held_ns = 0;          // From the request's arrival to its reply.
  float backlog_ns = 0;       // The work waiting at the worker.
  std::uint32_t callers = 0;  // How many workers have shipped calls to it in this launch.
  float ns_per_byte = 0;      // Of its link, if the thread that answers has timed that.
  TARN_FIELDS(held_ns, backlog_ns, callers, ns_per_byte)
};

// An element's block and offset in one word.
inline constexpr int kOffsetBits = 21;
inline std::uint64_t address_of(layout::Place place) {
  return place.block << kOffsetBits | place.offset;
}

// How an array's addresses are sent: in four bytes each, where they fit.
struct AddressForm {
  explicit AddressForm(const workspace::OpenArray& array)
      : offset_bits(std::bit_width(array.shape.elements() - 1)),
        size(array.layout.block_count() << offset_bits <= std::uint64_t{1} << 32 ? 4 : 8) {}

  Buffer pack(std::span<const std::uint64_t> addresses) const;
  layout::Place unpack(const std::byte*& in) const {
    const std::uint64_t word =
        size == 4 ? detail::unpack<std::uint32_t>(in) : detail::unpack<std::uint64_t>(in);
    return {word >> offset_bits, static_cast<std::uint32_t>(word & ((1U << offset_bits) - 1))};
  }

  int offset_bits;
  std::size_t size;
};

struct Gather {
  static constexpr net::Method kMethod = 601;
  static constexpr net::Lane kLane = net::Lane::kControl;
  LaunchRef launch;
  Slot slot = 0;
  Buffer addresses;
  TARN_FIELDS(launch, slot, addresses)
  struct Reply {
    Load load;
    Buffer values;  // One Bits for each address.
    TARN_FIELDS(load, values)
  };
};

struct FetchParts {
  static constexpr net::Method kMethod = 621;
  static constexpr net::Lane kLane = net::Lane::kBulk;
  struct Part {
    std::uint32_t block;
    std::array<std::uint32_t, kMaxRank> first;
    std::array<std::uint32_t, kMaxRank> count;

    detail::Lattice box() const {
      return {{first[0], first[1], first[2], first[3]}, {count[0], count[1], count[2], count[3]}};
    }
  };
  LaunchRef launch;
  Slot slot = 0;
  Buffer parts;
  TARN_FIELDS(launch, slot, parts)
  using Reply = Gather::Reply;  // Each part's elements, packed.
};

// A worker that is not the block's home takes a copy first, and passes it on.
struct FetchBlock {
  static constexpr net::Method kMethod = 602;
  static constexpr net::Lane kLane = net::Lane::kBulk;
  LaunchRef launch;
  Slot slot = 0;
  BlockNumber block = 0;
  std::optional<std::pair<Point4, Point4>> box;  // The first and count of a part to send, packed.
  TARN_FIELDS(launch, slot, block, box)
  struct Reply {
    Load load;
    Buffer contents;  // Empty for zeros.
    TARN_FIELDS(load, contents)
  };
};

// The same for a stencil, whose bytes are counted apart.
struct FetchHalo : FetchBlock {
  static constexpr net::Method kMethod = 608;
};
static_assert(net::kind_of(FetchBlock::kMethod) == net::TrafficKind::kBlockCopies &&
              net::kind_of(FetchHalo::kMethod) == net::TrafficKind::kHalos);

// Shipped `on` calls of one kernel and size class, in the form that call_records.hpp gives.
struct RunCalls {
  static constexpr net::Method kMethod = 603;
  static constexpr net::Lane kLane = net::Lane::kControl;
  // How much of a worker's ReadLog has been received.
  struct LogMark {
    NodeId node{};
    std::uint64_t length = 0;
    std::uint64_t files = 0;
    TARN_FIELDS(node, length, files)
  };
  LaunchRef launch;
  NodeId caller{};
  CodeAddress kernel;
  std::uint32_t count = 0;
  Buffer records;
  LogMark known;
  TARN_FIELDS(launch, caller, kernel, count, records, known)
  struct Reply {
    Load load;
    float body_ns = 0;  // The latest estimates, or less than 0 if there are none.
    float reads = 0;
    std::vector<std::uint32_t> offsets;  // Of each call's record.
    Buffer records;
    std::vector<workspace::BlockKey> read;  // The rest of the log.
    std::vector<ambient::UsedFile> files;
    LogMark known;
    diagnostics::Output output;       // Its worker may have answered the caller already.
    std::optional<Outcome> given_up;  // Set instead of the rest.
    TARN_FIELDS(load, body_ns, reads, offsets, records, read, files, known, output, given_up)
  };
};

// Iterations in a block, or an ordered reduction's chunk.
struct PieceRef {
  std::uint64_t block_or_chunk = 0;
  Index begin = 0;
  Index count = 0;
  TARN_FIELDS(block_or_chunk, begin, count)
};

// The reply comes once all its parcels have been taken in where they are going.
struct SendBundle {
  static constexpr net::Method kMethod = 650;
  static constexpr net::Lane kLane = net::Lane::kBulk;
  LaunchRef launch;
  std::uint64_t id = 0;  // Random, so that a duplicate is known.
  exchange::Bundle bundle;
  TARN_FIELDS(launch, id, bundle)
  using Reply = Nothing;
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

// The same number on every worker.
inline std::uint64_t key_of(const workspace::OpenArray& array, BlockNumber block) {
  return number(array.spec.id) << 32 ^ block;
}

std::size_t bytes_in(const workspace::BlockWrites& writes);
void add_to(blocks::BlockSets& sets, const blocks::BlockSets& more);

// Sorts writes into messages of bounded size for their homes, and notes in `outcome` what they
// touch. If one has no home, it says so there and gives no messages.
std::vector<std::pair<NodeId, Deliver>> address_writes(std::vector<workspace::BlockWrites> writes,
                                                       const workspace::Snapshot& snapshot,
                                                       LaunchRef launch, Outcome& outcome);

}  // namespace tarn::worker
