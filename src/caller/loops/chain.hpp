// Steps that share a snapshot and a workspace, and are saved in order. A lone loop is a chain of
// one step.
//
// A chain rides out faults and conflicts in one way: it makes a new workspace, on a new snapshot if
// need be, checks that what its unsaved steps have read is unchanged, and replays what they wrote.
#pragma once

#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>

#include "caller/loops/basis.hpp"
#include "caller/loops/setbacks.hpp"
#include "caller/loops/worker_group.hpp"

namespace tarn::loops {

struct Step {
  std::string name;
  bool overlapped = false;  // Another step may begin before it is saved.
  bool rerunnable = false;  // After kConflict its caller runs it again, rather than replay it.
  store::Naming naming;     // Set before a named one is saved.
  // Comes just before each attempt to commit, which is not made if it fails.
  std::function<Status(store::Commit&)> before_commit;
  bool has_all_arrays = false;  // It uses none that is opened after it began.

  // The chain keeps the rest.
  std::uint32_t number = 0;
  bool follows = false;               // The snapshot is older than it.
  std::vector<Operation> operations;  // Those that wrote.
  std::size_t kept_bytes = 0;         // In `operations`.
  Duration spent{};                   // On them.
  worker::Outcome effects;
  std::uint32_t after = 0;  // Above its launches, in the present workspace.
  Status fate;              // Why it can't be saved.
};

// What a step had written at some moment.
struct Savepoint {
  std::size_t operations = 0;
  std::size_t kept_bytes = 0;
  Duration spent{};
  worker::Outcome written;  // Step::effects, without the reads.
};

// One thread runs the steps, while others may save earlier ones.
class Chain {
 public:
  // `exclusive` arrays stay locked for as long as the chain lasts, or for a few seconds if the user
  // may only read one and they `may_be_brief`.
  Chain(Program& program, Reach reach, std::set<ArrayId> exclusive = {}, bool may_be_brief = false);

  // Takes the snapshot, if there is none yet.
  Result<std::shared_ptr<Step>> begin(Step step);

  // kLimit if the step can't keep this many more bytes for a replay.
  Status check_room(const Step& step, std::size_t bytes) const;

  // The outcome may have a failure, and then the operation has written nothing.
  Result<worker::Outcome> run(Step& step, Operation operation);
  Status read(Step& step, Slot slot, const WorkerGroup::Boxes& boxes,
              const WorkerGroup::TakeBox& take);
  // Like read(), but nothing counts as read yet. It gives the number of the snapshot that it saw.
  Result<std::uint64_t> read_ahead(Step& step, Slot slot, const WorkerGroup::Boxes& boxes,
                                   const WorkerGroup::TakeBox& take);
  // Counts such a block as read. False if the snapshot has been replaced, so that it may be stale.
  bool note_read(Step& step, std::uint64_t snapshot, ArrayId array, BlockNumber block);

  Savepoint savepoint(const Step& step);
  // Drops the step's later writes. What it has read since still counts, as the closure has seen it.
  // Returns whether there were any.
  bool roll_back(Step& step, Savepoint savepoint);

  // Each ends a step: the oldest, and the newest. If a step isn't saved, no later one is.
  Status save(Step& step);
  // Returns whether an earlier step had failed.
  bool abandon(Step& step);

 private:
  using Lock = std::unique_lock<std::mutex>;

  // Runs `attempt` without the lock and with `busy` set, in new workspaces until it works.
  Result<worker::Outcome> persist(Lock& lock, Step& step, bool& busy,
                                  const std::function<worker::Outcome(WorkerGroup&)>& attempt);
  Result<worker::Outcome> fetch(Lock& lock, Step& step, Slot slot, const WorkerGroup::Boxes& boxes,
                                const WorkerGroup::TakeBox& take);
  void welcome_back(Lock& lock);
  std::vector<NodeId> leaders() const;
  Duration stake() const;
  void cover_new_arrays(const Step& step);
  Status recover(const worker::Outcome& outcome, Step& step, Setbacks& setbacks);
  void close_full_workspaces();
  // Takes `turn` if the setbacks call for one.
  worker::Outcome rebuild(Setbacks& setbacks, Turns::Turn& turn);
  Status renew_basis();
  Status validate(const Basis& basis, const blocks::BlockSets& read) const;
  bool has_lost_locks(const Step& step) const;
  Status explain_conflict(const Step& step) const;
  worker::Outcome commit(WorkerGroup& worker_group, const Step& step, CallId& committed);
  void drop_locks();
  void doom_from(const Step& first, const Status& cause);
  static void record(Step& step, const worker::Outcome& outcome);

  Program& program_;
  const bool exclusive_;
  const bool may_be_brief_;

  std::mutex mutex_;
  std::condition_variable idle_;
  Reach reach_;
  std::set<ArrayId> locked_;
  const std::set<ArrayId> listed_;
  std::set<ArrayId> guarded_;  // The exclusive arrays, unless the chain has ever let go of them.
  std::optional<Basis> basis_;
  std::uint64_t bases_ = 0;  // How many there have been.
  bool basis_is_stale_ = true;
  bool basis_is_lost_ = false;  // Nodes no longer have all of its snapshot.
  bool reruns_ = false;         // Its steps are rerunnable, so a lost snapshot costs only time.
  bool locks_are_stale_ = false;
  int widenings_ = 0;
  int table_refusals_ = 0;  // By the workers of a replay.
  int brief_losses_ = 0;    // Conflicts under a reader's locks, which may have run out.
  std::shared_ptr<WorkerGroup> worker_group_;  // Null when the workspace must be rebuilt.
  Duration least_patience_{};
  std::vector<std::shared_ptr<WorkerGroup>>
      full_;  // Given up for lack of room, and not yet closed.
  bool running_ = false;
  bool saving_ = false;
  std::deque<std::shared_ptr<Step>> unsaved_;
  std::uint32_t steps_ = 0;
  Status broken_;  // Why an overlapped step was not saved.
  std::uint32_t first_doomed_ = UINT32_MAX;
};

}  // namespace tarn::loops
