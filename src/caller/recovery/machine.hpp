// Decides what follows each round of a launch, and each failed try of an operation or a save.
// Events and the time come in, and an action goes out. It has no thread, clock or socket, so
// tests/recovery can simulate it.
#pragma once

#include <functional>
#include <variant>

#include "caller/recovery/cause.hpp"
#include "caller/recovery/node_table.hpp"

namespace tarn::recovery {

// How long blocks that were replaced or removed stay on disk.
inline constexpr Duration kGarbageLasts = std::chrono::seconds(5);

// How long a program waits for a majority unless it is told otherwise. Its workers always do so.
inline constexpr Duration kUsualWait = std::chrono::seconds(30);

// A try has ended without a result.
struct Setback {
  Cause cause = Cause::kFinal;
  Status status;
  std::optional<NodeId> suspect;
  Time began{};
  Time ended{};
  Duration patience{};  // That its calls had, at least.
  Time garbage_gone_at{};
  bool follows_steps = false;  // Its workspace held those too.
  bool is_exclusive = false;
  bool has_lapsed_locks = false;   // Known only after an exclusive step's conflict.
  bool has_brief_locks = false;    // A reader's, which may have run out.
  bool has_caller_waited = false;  // In an outage. Or else only a worker has.
  Duration held_up_for{};          // For kHeldUp.
};
// A launch's workers have all replied, or one has failed to.
struct Round {
  bool is_running = false;
  bool has_failure = false;  // In a parallel loop.
  Duration spent{};          // On all that would have to be done again.
  // How long a watched iteration has kept its thread, and may do so unquestioned.
  Duration overrun{};
  Duration longest_iteration{};
};
struct ChoosingHomes {};
// These four answer kPing, kCheckCluster, kFreeSpace and kPurge.
struct Pinged {
  std::vector<NodeId> silent;
  bool could_call = true;  // To a program that can open no socket, every node seems to be down.
};
struct ClusterChecked {
  Status obstacle;
};
struct SpaceSought {
  bool has_found_readers = false;
};
struct Purged {
  bool has_made_room = false;
};
using Event =
    std::variant<Setback, Round, ChoosingHomes, Pinged, ClusterChecked, SpaceSought, Purged>;

enum class Next : std::uint8_t {
  kFail,

  // Questions.
  kPing,
  kCheckCluster,  // Do all groups serve, and can the suspect reach their majorities?
  kFreeSpace,     // Do other programs' snapshots keep old versions that they must give up?
  kPurge,         // Do deleted arrays take room?

  // After a round.
  kGoOn,
  kCutShort,  // At its failure, or else at its overrun.
  kEndLaunch,

  // Another try, in a new workspace.
  kTry,
  kTryAfterSaves,  // Of the earlier steps.
  kTryWithGroup,   // That it strayed to.
  kTryWithAllGroups,
  kTryWithLocks,
  kTryWithLocksAnew,  // The same ones, after letting go of what is left of them.

  // Another try of a revised job.
  kSendTables,
  kSendLibraries,
  kSendMemory,
  kRunBelowFailure,
  kAllowOverrun,
  kRehearse,
  kKeepStatics,

  // The whole loop starts again.
  kRunInCaller,
  kRunInTurn,  // With no other thread's loop changing statics meanwhile.
};

struct Action {
  Next next = Next::kFail;
  Duration pause{};  // Comes first.
  bool needs_new_snapshot = false;
  std::vector<NodeId> nodes;  // To ping.
  Status verdict;             // For kFail.
  std::uint32_t readers = 0;  // For kFreeSpace: how many, on each node.
  bool is_long_wait = false;  // Faults have held the operation up, and it is time to say so.
};

// What outlasts an operation, in a chain of steps.
struct Lessons {
  // Each false start makes the next less likely, so that they can't go on for ever. These last
  // until a step is saved.
  struct Forbearance {
    Duration least_hold_up{};                   // For a node that answers.
    Duration least_silence{};                   // For one that doesn't.
    std::optional<std::uint64_t> false_alarms;  // The table's, at the last silence.
  };

  Duration least_patience{};  // For calls.
  Forbearance forbearance;
  int widenings = 0;
  int brief_losses = 0;
};

Status outlasted_brief_locks();

class Machine {
 public:
  // Whether to give up after so long, under such a deadline.
  using IsOverdue = std::function<bool(Duration, Duration)>;

  Machine(NodeTable& nodes, Lessons& lessons, Duration wait = kUsualWait,
          IsOverdue is_overdue = std::greater_equal())
      : nodes_(nodes), lessons_(lessons), wait_(wait), is_overdue_(std::move(is_overdue)) {}

  // After a question, the next event must be its answer.
  Action on(const Event& event, Time now);

  // Workers have been lost to a body, which may be another thread's. A try that has them to itself
  // can't be stopped by that again, and is alone to blame if they fail.
  bool needs_workers_alone() const { return tries_.needs_workers_alone; }
  const Status& last_fault() const { return last_.status; }

 private:
  // Faults for which no cause was found. It may be the body that stalls whatever runs it.
  struct Unexplained {
    Time first{};
    int count = 0;
    int fresh_starts = 0;
  };
  // Since the job was last revised.
  struct Tries {
    int faults = 0;
    int failed_workers = 0;
    bool needs_workers_alone = false;
    bool waited_for_space = false;
    int searches_for_space = 0;
    int purges = 0;
    Unexplained unexplained;
    std::optional<Time> unchecked_since;  // The first fault since the cluster was last checked.
    std::optional<Time> first_conflict;
    std::set<NodeId> unable;                  // To start a worker.
    std::optional<Time> without_nodes_since;  // But for those.
    std::vector<NodeId> lost_worker;          // In order.
    std::set<NodeId> fell_silent;
    std::set<NodeId> passed_over;
    std::set<NodeId> bad_disks;  // Since the last fault.
    int waits_for_other_disks = 0;
    int disks_forgiven = 0;
  };

  Action handle(const Setback& setback);
  Action handle(const Round& round);
  Action handle(ChoosingHomes);
  Action handle(const Pinged& answer);
  Action handle(const ClusterChecked& answer);
  Action handle(const SpaceSought& answer);
  Action handle(const Purged& answer);

  void note_progress(const Setback& setback);
  void note_fault();
  Action after_silence();
  void learn_from_false_alarms();
  Action after_hold_up();
  Action after_failed_start();
  bool keeps_losing_workers(NodeId node);
  Action after_lost_worker();
  Action after_fault(bool is_explained);
  Action after_outage();
  Action check_cluster(Duration patience);
  Action try_unless_hopeless();
  Action after_conflict();
  Action after_full_workspace();
  Action after_no_space();
  Action revise(Next next);
  Action fail();

  NodeTable& nodes_;
  Lessons& lessons_;
  const Duration wait_;
  const IsOverdue is_overdue_;
  Time now_{};
  Setback last_;
  bool is_news_ = false;  // Or else its thread has had to wait for another since.
  Tries tries_;
  std::optional<Time> quiet_since_;  // The first fault since the program last said why it waits.
  int outdated_runs_ = 0;
  std::optional<Time> cut_short_at_;
  bool is_blocked_ = false;      // The last check of the cluster found an obstacle.
  std::vector<NodeId> awaited_;  // After an outage, while they are pinged.
  Time check_began_{};
  Duration check_patience_{};
};

}  // namespace tarn::recovery
