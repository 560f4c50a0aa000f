#include "caller/loops/runner.hpp"

#include <absl/cleanup/cleanup.h>

#include "caller/loops/checkpoint.hpp"
#include "caller/loops/digests.hpp"
#include "caller/loops/obstacles.hpp"
#include "caller/loops/resumable.hpp"
#include "caller/loops/run_operation.hpp"
#include "process_state/globals/changes.hpp"
#include "process_state/globals/more_tables.hpp"

namespace tarn::loops {
namespace {

using recovery::Cause;
using recovery::Next;
using worker::Outcome;

constexpr Duration kLongestLossInOverlap = std::chrono::milliseconds(100);
constexpr int kMostTableRefusals = static_cast<int>(globals::Tables::kNone);

bool is_full(const Status& status) {
  return status.code == Code::kLimit || status.code == Code::kCannotSpill;
}

Cause cause_in(const Outcome& outcome) {
  if (!outcome.status.ok() || !outcome.failure) return recovery::cause_of(outcome.status);
  const worker::Failure& failure = *outcome.failure;
  if (outcome.is_cut_short && failure.iteration > 0) return Cause::kCutShort;
  if (failure.is_overrun) return Cause::kOverrun;
  if (failure.reason == Reason::kUsedCallersMemory) return Cause::kUsedCallersMemory;
  // A rehearsal that has got its values ends as a failure does.
  return outcome.statics.empty() ? Cause::kFinal : Cause::kRehearsed;
}

// A closure that rewrites the file would do so again, so only a lone loop is worth another run.
Status changed_file(const Step& step, const Operation& operation, const ambient::UsedFile& file) {
  return fault(step.rerunnable ? Code::kConflict : Code::kInvalid,
               "the step's {} had to run again, as after a fault, but \"{}\" has changed since it "
               "read that. Nothing was written. Leave a file as it is until the step is saved, or "
               "read it in main and pass its contents as an argument",
               operation.what, file.path);
}

}  // namespace

Runner::Lock Runner::lock() {
  Lock lock(mutex_);
  wait(lock, [] { return true; });
  return lock;
}

void Runner::wait(Lock& lock, absl::FunctionRef<bool()> until) {
  changed_.wait(lock, [&] { return !is_recovering_ && until(); });
}

template <class Work>
auto Runner::recovering(Lock& lock, Work work) {
  is_recovering_ = true;
  lock.unlock();
  const absl::Cleanup at_end = [&] {
    lock.lock();
    is_recovering_ = false;
    changed_.notify_all();
  };
  return work();
}

Outcome Runner::run(Lock& lock, Step& step, Attempt attempt, const Revise& revise) {
  const Scheduler& clock = program_.connection->loop();
  recovery::Machine machine = program_.recovery.machine_for(lessons_);
  while (step.fate.ok()) {
    recovery::Setback setback{.began = clock.now()};
    Turns::Lease turn;  // From a rebuild to the end of the try that follows it.
    Outcome outcome;
    if (!workspace_ && trying_ > 0) {
      wait(lock, [&] { return workspace_ || trying_ == 0; });
      continue;
    }
    if (!workspace_) outcome = rebuild(lock, machine.needs_workers_alone(), turn);
    if (workspace_ && lost_) {
      const std::shared_ptr<WorkerGroup> workspace = workspace_;
      outcome = checkpoint(lock, step, *workspace, step.log.size(),
                           step.log.spent_since_checkpoint() + std::exchange(*lost_, {}));
    }
    setback.ended = clock.now();
    if (outcome.status.ok()) {
      if (!workspace_ || !step.fate.ok()) continue;
      outcome = try_once(lock, attempt, std::move(turn), setback);
      if (outcome.status.ok() && !outcome.failure) return outcome;
    }
    turn = nullptr;
    workspace_ = nullptr;
    // Sealed work would be dropped to make room, and each resumed try would then fail for that.
    if (is_full(outcome.status) || outcome.status.code == Code::kNoSpace) give_up_resuming();
    if (outcome.status.code == Code::kNoWorker || outcome.status.code == Code::kUnreachable)
      lost_ = setback.ended - setback.began;

    const recovery::Action action = decide(lock, machine, step, outcome, std::move(setback));
    if (action.needs_new_snapshot) footing_.mark_stale();
    switch (action.next) {
      case Next::kTry:
        // Until the earlier steps are saved, the next loss would undo this one's work with theirs.
        if (lost_ > kLongestLossInOverlap)
          wait(lock, [&] { return steps_.all.front().get() == &step || !step.fate.ok(); });
        continue;
      case Next::kTryAfterSaves:
        wait(lock, [&] { return steps_.all.front().get() == &step; });
        if (workspace_) full_.push_back(std::move(workspace_));
        continue;
      case Next::kTryWithGroup:
      case Next::kTryWithAllGroups:
        footing_.widen(action.next == Next::kTryWithGroup ? outcome.needed : std::nullopt);
        continue;
      case Next::kTryWithLocks:
      case Next::kTryWithLocksAnew:
        outcome.status = take_locks(lock, step, action.next);
        if (outcome.status.ok()) continue;
        break;
      case Next::kFail:
        outcome.status = action.verdict;
        break;
      default:
        if (!revise) break;
        note_failure(step, outcome);
        lock.unlock();
        const bool is_revised = revise(action.next, outcome);
        lock = this->lock();
        if (is_revised) continue;
    }
    note_failure(step, outcome);
    close_full_workspaces(lock);
    return outcome;
  }
  return {.status = step.fate};
}

Outcome Runner::try_once(Lock& lock, Attempt attempt, Turns::Lease turn, recovery::Setback& times) {
  const std::shared_ptr<WorkerGroup> workspace = workspace_;
  const WorkerGroup::Try trying(*workspace, steps_.stake(), lessons_.forbearance);
  ++trying_;
  lock.unlock();
  times.began = program_.connection->loop().now();
  Outcome outcome = attempt(*workspace);
  times.ended = program_.connection->loop().now();
  turn = nullptr;
  lock = this->lock();
  --trying_;
  changed_.notify_all();
  footing_.basis().explain(outcome);
  if (is_full(outcome.status)) full_.push_back(workspace);
  return outcome;
}

recovery::Action Runner::decide(Lock& lock, recovery::Machine& machine, const Step& step,
                                const Outcome& outcome, recovery::Setback setback) {
  setback.cause = cause_in(outcome);
  if (setback.cause == Cause::kStrayed && !footing_.can_widen()) setback.cause = Cause::kFinal;
  if (outcome.status.code == Code::kSnapshotLost) footing_.mark_lost();
  setback.status = outcome.status;
  setback.suspect = outcome.suspect;
  setback.patience = std::max(lessons_.least_patience, program_.calls.patience());
  setback.garbage_gone_at = program_.garbage_gone_at;
  setback.follows_steps = steps_.all.front().get() != &step || !footing_.basis().own.empty();
  setback.is_exclusive = footing_.is_exclusive();
  setback.has_brief_locks = footing_.has_brief_locks();
  if (setback.cause == Cause::kConflict && setback.is_exclusive) {
    const HeldLocks locks = footing_.basis().locks;  // A copy, as they may be dropped meanwhile.
    setback.has_lapsed_locks = recovering(lock, [&] { return locks.have_lapsed(program_); });
  }
  return recovering(lock, [&] {
    return program_.recovery.decide(machine, std::move(setback), [&] {
      return find_obstacle(program_, footing_.basis().snapshot, outcome.suspect);
    });
  });
}

Status Runner::take_locks(Lock& lock, Step& step, Next next) {
  const worker::ArrayEffects& effects = step.log.effects();
  const Status held = recovering(lock, [&] { return footing_.check_locks(program_, effects); });
  if (!held.ok()) {
    doom_from(step, held);
    return step.fate;
  }
  if (next == Next::kTryWithLocksAnew) {
    footing_.lock_anew();
    return {};
  }
  footing_.lock_more(effects);
  return step.rerunnable ? conflict() : Status{};
}

// The closure may go on from an error, which says something of the data. A refusal reports no
// reads, so it counts as reading all, unless its loop will be run again as a forall.
void Runner::note_failure(Step& step, const Outcome& outcome) {
  const Status& status = outcome.status;
  if (status.ok()) step.log.note({.read = outcome.read});
  if (is_full(status) ||
      (status.code == Code::kBodyFailed && status.reason != Reason::kMustBeSerial))
    step.log.note_all_read(footing_.basis().arrays.live);
}

// Otherwise the next workspace might find them in its way, and blame a disk that has room.
void Runner::close_full_workspaces(Lock& lock) {
  if (trying_ > 0) return;
  for (const std::shared_ptr<WorkerGroup>& workspace : std::exchange(full_, {}))
    recovering(lock, [&] { workspace->close(); });
}

Outcome Runner::rebuild(Lock& lock, bool alone, Turns::Lease& turn) {
  close_full_workspaces(lock);
  // A workspace starts from its snapshot, which therefore must hold the steps that have been saved.
  if (footing_.is_stale() || !footing_.basis().own.empty()) {
    if (Status status = renew_basis(lock); !status.ok()) return {.status = status};
  }
  const auto workspace = recovering(lock, [&] {
    // Not before the locks, whose holder may need a turn.
    if (alone) turn = program_.turns.wait({}, true);
    Basis& basis = footing_.basis();
    return std::make_shared<WorkerGroup>(
        program_, basis.arrays, basis.snapshot,
        basis.leaders.empty() ? present_leaders(program_) : std::exchange(basis.leaders, {}),
        lessons_.least_patience);
  });
  Resumables later = with_work();
  const WorkerGroup::Try replaying(*workspace, {}, lessons_.forbearance);
  for (const std::shared_ptr<Step>& step : std::vector(steps_.all.begin(), steps_.all.end())) {
    if (!step->fate.ok()) break;
    if (std::optional<Outcome> ended = replay(lock, *step, *workspace, later)) {
      if (is_full(ended->status)) full_.push_back(workspace);
      return std::move(*ended);
    }
  }
  workspace_ = workspace;
  return {};
}

// Gives nothing if the workspace now holds the step.
std::optional<Outcome> Runner::replay(Lock& lock, Step& step, WorkerGroup& workspace,
                                      Resumables& later) {
  const Scheduler& clock = program_.connection->loop();
  Time since = clock.now();  // The last checkpoint.
  step.log.begin_replay();
  workspace.transactions().serve(step);
  if (std::optional<Outcome> ended = compare(lock, step, workspace, 0)) return ended;
  for (std::size_t position = 0, size = step.log.size(); position < size;) {
    Operation operation =
        step.log.next_replay(position, step.sightings.next_position_after(position).value_or(size));
    for (int k = 0; k < table_refusals_; ++k)
      operation.job.globals = globals::with_more_tables(operation.job.globals);
    Outcome outcome =
        recovering(lock, [&] { return run_operation(workspace, operation, step.number); });
    if (!step.fate.ok() || step.log.size() != size) return Outcome{};  // Dropped meanwhile.
    if (outcome.status.code == Code::kOtherTables && table_refusals_ < kMostTableRefusals) {
      ++table_refusals_;
      return Outcome{};
    }
    if (const ambient::UsedFile* file = find_changed(operation.files, outcome.files)) {
      doom_from(step, changed_file(step, operation, *file));
      return Outcome{};
    }
    if (outcome.failure)
      outcome.status =
          fault(Code::kBodyFailed, "a loop failed when it was run again after a fault: {}",
                outcome.failure->cause);
    if (!outcome.status.ok()) return outcome;
    if (operation.answer && operation.hash_answer(outcome) != operation.answer) {
      doom_from(step, other_values());
      return Outcome{};
    }
    // Only a body that reads a clock, or the like, can touch anything new.
    step.log.note(outcome);
    std::erase(later, operation.resumable);
    if (!std::holds_alternative<Operation::Writes>(operation.kind) && !outcome.is_as_before)
      for (const auto& loop : later) loop->note_rewritten(outcome.arrays_written, step.number);
    if (std::optional<Outcome> ended = compare(lock, step, workspace, position)) return ended;
    if (!lost_ || position == size) continue;
    outcome = checkpoint(lock, step, workspace, position, clock.now() - since);
    if (!outcome.status.ok()) return outcome;
    if (!step.fate.ok() || step.log.size() != size) return Outcome{};
    if (!step.log.is_beyond_checkpoint(position)) since = clock.now();
  }
  step.after = workspace.next_launch();
  return std::nullopt;
}

// With no launch so far, the workspace has only what is saved, and that is what was seen.
std::optional<Outcome> Runner::compare(Lock& lock, Step& step, WorkerGroup& workspace,
                                       std::size_t position) {
  std::vector<Sighting>& all = step.sightings.all();
  const std::size_t size = step.log.size(), count = all.size();
  bool needs_second = false;
  for (std::size_t k = step.sightings.first_from(position);
       k < count && all[k].position == position; ++k) {
    if (workspace.next_launch() == 0) break;
    const Sighting seen = all[k];
    std::uint64_t digest = 0;
    Outcome asked = recovering(lock, [&] { return add_digests(workspace, seen.blocks, digest); });
    if (!step.fate.ok() || step.log.size() != size || all.size() != count) return Outcome{};
    if (!asked.status.ok()) return asked;
    if (seen.digest && digest != seen.digest) {
      doom_from(step, other_values());
      return Outcome{};
    }
    needs_second |= !seen.digest;
    all[k].digest = digest;
  }
  if (!needs_second) return std::nullopt;
  give_up_resuming();  // As for checkpoints.
  return Outcome{};
}

// An exclusive step never conflicts.
Status Runner::other_values() const {
  return fault(footing_.is_exclusive() ? Code::kExpired : Code::kConflict,
               "the step's loops had to run again, and one gave other values than the step had "
               "seen, as a body does that reads a clock or leaves part of its result unset. "
               "Nothing was written. Run the step again. "
               "Loops run again after a fault, a conflict or a caught error, or if an array or "
               "temporary is opened or made after the step's first loop");
}

Outcome Runner::checkpoint(Lock& lock, Step& step, WorkerGroup& workspace, std::size_t operations,
                           Duration stake) {
  // Two replays that must agree would, if the second began where the first had got to.
  if (steps_.all.size() != 1 || trying_ > 0 || step.sightings.lacks_digest() ||
      !step.log.is_beyond_checkpoint(operations))
    return {};
  const std::size_t size = step.log.size();
  const worker::ArrayEffects effects = step.log.effects();  // It may be rolled back meanwhile.
  std::optional<Operation::Writes> puts;
  Outcome outcome =
      recovering(lock, [&] { return take_checkpoint(workspace, effects, stake, puts); });
  if (puts && step.log.size() == size) step.log.set_checkpoint(operations, std::move(*puts));
  return outcome;
}

void Runner::make_resumable(Operation& operation) {
  if (program_.lots.is_off()) return;
  const auto* loop = std::get_if<Operation::Loop>(&operation.kind);
  if (loop != nullptr ? loop->stencil.has_value()
                      : !std::holds_alternative<Operation::Convoy>(operation.kind))
    return;
  operation.resumable = std::make_shared<Resumable>(program_);
  const std::lock_guard lock(resumables_mutex_);
  if (resumables_.size() == resumables_.capacity())
    std::erase_if(resumables_, [](const auto& known) { return known.expired(); });
  resumables_.push_back(operation.resumable);
}

void Runner::give_up_resuming() {
  const std::lock_guard lock(resumables_mutex_);
  for (const std::weak_ptr<Resumable>& known : resumables_)
    if (const auto loop = known.lock()) loop->give_up();
}

// No try is under way, so the others will start from nothing whatever changes.
Runner::Resumables Runner::with_work() {
  Resumables loops;
  const std::lock_guard lock(resumables_mutex_);
  for (const std::weak_ptr<Resumable>& known : resumables_)
    if (auto loop = known.lock(); loop && loop->may_have_work()) loops.push_back(std::move(loop));
  return loops;
}

// Only the workers know what their sealed iterations have read.
void Runner::note_changed_arrays(Lock& lock) {
  const Resumables loops = with_work();
  if (loops.empty()) return;
  StepLog all;
  all.note_all_read(footing_.basis().arrays.live);
  std::set<ArrayId> changed;
  recovering(lock, [&] {
    const Status status = footing_.basis().validate(program_, all.effects().read);
    for (const auto& array : status.ok() ? blocks::BlockSets() : all.effects().read)
      if (status.code != Code::kConflict || !footing_.basis().validate(program_, {array}).ok())
        changed.insert(array.first);
  });
  for (const auto& loop : loops) loop->note_changed(changed);
}

Status Runner::renew_basis(Lock& lock) {
  Result<Basis> next = recovering(lock, [&] { return footing_.take_next(program_, is_lasting_); });
  if (!next.ok()) return next.status();
  for (const std::shared_ptr<Step>& step : std::vector(steps_.all.begin(), steps_.all.end())) {
    if (!step->fate.ok() || step->log.effects().read.empty()) continue;
    // A copy, as the step may be rolled back.
    const worker::ArrayEffects effects = step->log.effects();
    const bool only_reads = !step->rerunnable && !step->follows && !step->log.has_writes_to_save();
    Status status =
        recovering(lock, [&] { return footing_.basis().validate(program_, effects.read); });
    if (status.ok()) continue;
    if (status.code != Code::kConflict) return status;
    status =
        recovering(lock, [&] { return footing_.explain_conflict(program_, effects, only_reads); });
    if (!step->fate.ok()) continue;
    if (step->rerunnable) footing_.lock_more(effects);  // As after a conflict at its save.
    doom_from(*step, status);
  }
  note_changed_arrays(lock);
  footing_.move_to(std::move(*next));
  workspace_ = nullptr;
  return {};
}

void Runner::doom_from(const Step& first, const Status& cause) {
  steps_.doom_from(first, cause);
  if (first.rerunnable) footing_.mark_stale();
  workspace_ = nullptr;
}

}  // namespace tarn::loops
