#include "caller/loops/chain.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "process_state/globals/changes.hpp"
#include "process_state/globals/more_tables.hpp"
#include "worker/stray.hpp"

namespace tarn::loops {
namespace {

using namespace std::chrono_literals;
using worker::Outcome;

constexpr Duration kLongestPatience = 16s;
constexpr int kMostBriefLosses = 3;
constexpr int kMostTableRefusals = static_cast<int>(globals::Tables::kNone);
constexpr int kMostWidenings = 4;  // After which a snapshot takes in every group.

bool is_full(const Status& status) {
  return status.code == Code::kLimit || status.code == Code::kCannotSpill;
}

// One that must be serial is run again as a forall, which reports its reads.
bool is_refusal_of_body(const Status& status) {
  return status.code == Code::kBodyFailed && !status.message.starts_with(kMustBeSerial);
}

Status conflict() {
  return fault(Code::kConflict,
               "another program changed data that the step had read. Nothing was written. Run the "
               "step again, or lock the arrays first with tarn::exclusive");
}

Status unlisted(const std::vector<std::string>& names) {
  return fault(Code::kInvalid,
               "it uses \"{}\", which another program writes too, and which its tarn::exclusive "
               "does not list. Nothing was written. List every array that the step shares with "
               "other writers",
               fmt::join(names, "\" and \""));
}

Status outlasted_brief_locks() {
  return fault(
      Code::kDenied,
      "other programs keep changing an array that it reads. A user who may only read an "
      "array can hold up its writers for 5 seconds at most, and this takes longer. Nothing "
      "was written. Run it when they pause, or in shorter parts");
}

Status lost_locks(const Basis& basis) {
  if (basis.locks && basis.locks->is_brief()) return outlasted_brief_locks();
  return fault(Code::kExpired,
               "it lost its locks, because the cluster heard nothing from this program for several "
               "seconds, and another program then changed data that it had read. Nothing was "
               "written. Run the step again once this program is no longer paused or cut off");
}

Status lost_snapshot() {
  return fault(Code::kExpired,
               "it lost its snapshot, and another program had changed data that it had read. Nodes "
               "keep a snapshot for 10 minutes while its program is suspended or cut off, or for "
               "3 seconds if they restart or their disks fill up meanwhile. Nothing was written. "
               "Run the step again");
}

// A closure that rewrites the file would do so again, so only a lone loop is worth another run.
Status changed_file(const Step& step, const Operation& operation, const ambient::UsedFile& file) {
  return fault(step.rerunnable ? Code::kConflict : Code::kInvalid,
               "the step's {} had to run again, as after a fault, but \"{}\" has changed since it "
               "read that. Nothing was written. Leave a file as it is until the step is saved, or "
               "read it in main and pass its contents as an argument",
               operation.what, file.path);
}

KeptGlobals latest_globals(const Step& step) {
  const auto found = std::find_if(step.operations.rbegin(), step.operations.rend(),
                                  [](const Operation& kept) { return !kept.kept_globals.empty(); });
  return found != step.operations.rend() ? found->kept_globals : KeptGlobals();
}

blocks::BlockSets all_blocks(const Arrays::Census& arrays) {
  blocks::BlockSets blocks;
  for (const auto& [slot, array] : arrays.live)
    if (array->layout.block_count() > 0) blocks[array->spec.id].add(0, array->layout.block_count());
  return blocks;
}

Outcome writes_in(const Outcome& outcome) {
  return {.overwritten = outcome.overwritten,
          .groups_written = outcome.groups_written,
          .arrays_written = outcome.arrays_written};
}

}  // namespace

Chain::Chain(Program& program, Reach reach, std::set<ArrayId> exclusive, bool may_be_brief)
    : program_(program),
      exclusive_(!exclusive.empty()),
      may_be_brief_(may_be_brief),
      reach_(std::move(reach)),
      locked_(std::move(exclusive)),
      listed_(locked_),
      guarded_(locked_) {}

Result<std::shared_ptr<Step>> Chain::begin(Step step) {
  Lock lock(mutex_);
  welcome_back(lock);
  if (!broken_.ok()) return broken_;
  step.number = steps_++;
  step.follows = !basis_is_stale_ || !unsaved_.empty();
  reruns_ = step.rerunnable;
  if (!step.follows) {
    if (Status status = renew_basis(); !status.ok()) return status;
  }
  return unsaved_.emplace_back(std::make_shared<Step>(std::move(step)));
}

// A node that was passed over can have its groups again only in a new workspace, which needs no
// replay once the earlier steps are saved.
void Chain::welcome_back(Lock& lock) {
  if (!worker_group_ || unsaved_.empty() || !worker_group_->is_short_of(leaders())) return;
  idle_.wait(lock, [&] { return unsaved_.empty(); });
  worker_group_ = nullptr;
}

std::vector<NodeId> Chain::leaders() const {
  return *program_.connection->ask<std::vector<NodeId>>(
      [](store::Client& store, const auto& done) { done(leaders_in(store)); });
}

Duration Chain::stake() const {
  Duration spent{};
  for (const std::shared_ptr<Step>& step : unsaved_) spent += step->spent;
  return spent;
}

Status Chain::check_room(const Step& step, std::size_t bytes) const {
  const std::size_t limit = program_.most_kept_bytes();
  if (step.kept_bytes + bytes <= limit) return {};
  return fault(
      Code::kLimit,
      "a step keeps its puts, element writes and arguments until it is saved, and may keep "
      "{} MiB of them here. This has written nothing. Use several smaller puts or steps",
      limit >> 20);
}

Result<Outcome> Chain::run(Step& step, Operation operation) {
  if (!operation.job.globals.empty())
    operation.kept_globals = {operation.job.globals, latest_globals(step)};
  const std::size_t bytes = operation.bytes();
  if (Status status = check_room(step, bytes); !status.ok()) return status;
  Lock lock(mutex_);
  cover_new_arrays(step);
  Duration spent{};
  Result<Outcome> outcome = persist(lock, step, running_, [&](WorkerGroup& worker_group) {
    const Time began = program_.connection->loop().now();
    Outcome ran = worker_group.run(operation, step.number);
    spent = program_.connection->loop().now() - began;
    if (operation.conclude && ran.status.ok() && !ran.failure) operation.conclude(ran);
    return ran;
  });
  // The closure may go on from such an error, which says something of data that nobody reported.
  if (is_refusal_of_body(outcome.status()) || is_full(outcome.status()))
    record(step, {.read = all_blocks(basis_->arrays)});
  if (!outcome.ok()) return outcome;
  if (outcome->failure) {
    record(step, {.read = outcome->read});
    worker_group_ = nullptr;
    return outcome;
  }
  record(step, *outcome);
  if (!outcome->groups_written.empty()) {
    operation.job.globals = {};
    operation.job.watched_after.reset();
    operation.is_replay = true;
    operation.files = outcome->files;
    step.operations.push_back(std::move(operation));
    step.kept_bytes += bytes;
    step.spent += spent;
  }
  if (worker_group_) step.after = worker_group_->next_launch();
  return outcome;
}

Status Chain::read(Step& step, Slot slot, const WorkerGroup::Boxes& boxes,
                   const WorkerGroup::TakeBox& take) {
  Lock lock(mutex_);
  const Result<Outcome> outcome = fetch(lock, step, slot, boxes, take);
  if (outcome.ok()) record(step, *outcome);
  return outcome.status();
}

Result<std::uint64_t> Chain::read_ahead(Step& step, Slot slot, const WorkerGroup::Boxes& boxes,
                                        const WorkerGroup::TakeBox& take) {
  Lock lock(mutex_);
  const Result<Outcome> outcome = fetch(lock, step, slot, boxes, take);
  if (!outcome.ok()) return outcome.status();
  return bases_;
}

bool Chain::note_read(Step& step, std::uint64_t snapshot, ArrayId array, BlockNumber block) {
  const Lock lock(mutex_);
  if (snapshot != bases_) return false;
  Outcome outcome;
  outcome.read[array].add(block);
  record(step, outcome);
  return true;
}

Result<Outcome> Chain::fetch(Lock& lock, Step& step, Slot slot, const WorkerGroup::Boxes& boxes,
                             const WorkerGroup::TakeBox& take) {
  cover_new_arrays(step);
  return persist(lock, step, running_,
                 [&](WorkerGroup& worker_group) { return worker_group.read(slot, boxes, take); });
}

// An operation may use any array that was open when it began. Those that other threads open later
// don't matter, and must not make it start again.
void Chain::cover_new_arrays(const Step& step) {
  if (step.has_all_arrays && !step.follows) return;
  if (reach_.array || !reach_.fixed.empty() || program_.arrays.slots() == basis_->arrays.slots)
    return;
  basis_is_stale_ = true;
  worker_group_ = nullptr;
}

// What the step has overwritten in full owes nothing to the snapshot.
void Chain::record(Step& step, const Outcome& outcome) {
  Outcome& effects = step.effects;
  for (const auto& [array, blocks] : outcome.read) {
    const auto own = effects.overwritten.find(array);
    effects.read[array].add(own == effects.overwritten.end() ? blocks
                                                             : blocks.without(own->second));
  }
  effects.add(writes_in(outcome));
}

Savepoint Chain::savepoint(const Step& step) {
  const Lock lock(mutex_);
  return {step.operations.size(), step.kept_bytes, step.spent, writes_in(step.effects)};
}

bool Chain::roll_back(Step& step, Savepoint savepoint) {
  const Lock lock(mutex_);
  if (step.operations.size() == savepoint.operations) return false;
  while (step.operations.size() > savepoint.operations) step.operations.pop_back();
  step.kept_bytes = savepoint.kept_bytes;
  step.spent = savepoint.spent;
  savepoint.written.read = std::move(step.effects.read);
  step.effects = std::move(savepoint.written);
  worker_group_ = nullptr;
  return true;
}

Status Chain::save(Step& step) {
  Lock lock(mutex_);
  CallId committed;
  Status status = step.fate;
  if (!step.operations.empty() || !step.name.empty() || step.follows)
    status = persist(lock, step, saving_, [&](WorkerGroup& worker_group) {
               return commit(worker_group, step, committed);
             }).status();
  if (!status.ok()) doom_from(step, status);
  if (committed != CallId{}) basis_->own.push_back(committed);
  unsaved_.pop_front();
  idle_.notify_all();
  // A rerunnable step that has conflicted needs its locks for its next run.
  if (!step.rerunnable || status.code != Code::kConflict) drop_locks();
  return status;
}

bool Chain::abandon(Step& step) {
  const Lock lock(mutex_);
  if (!step.operations.empty()) worker_group_ = nullptr;
  basis_is_stale_ |= step.rerunnable;
  unsaved_.pop_back();
  if (!step.rerunnable && unsaved_.empty()) drop_locks();
  return first_doomed_ < step.number;
}

// The chain may last much longer, while a later step's closure runs.
void Chain::drop_locks() {
  if (basis_) basis_->locks.reset();
  locked_.clear();
}

Outcome Chain::commit(WorkerGroup& worker_group, const Step& step, CallId& committed) {
  Lock lock(mutex_);
  const Basis basis = *basis_;
  const std::uint32_t after = step.after;
  lock.unlock();

  Connection& connection = *program_.connection;
  const std::set<GroupId>& groups = step.effects.groups_written;
  if (groups.empty() && step.name.empty()) return {.status = validate(basis, step.effects.read)};

  const GroupId home =
      groups.empty() ? GroupId{}
                     : *std::next(groups.begin(),
                                  static_cast<std::ptrdiff_t>(step.number + basis.arrays.slots) %
                                      std::ssize(groups));
  const store::Transaction transaction = *connection.ask<store::Transaction>(
      [&](store::Client& store, auto done) { done(store.begin(home, step.name)); });
  worker::SaveStep::Reply saved{.depends_on = step.effects.read};
  Outcome outcome =
      worker_group.save({{0, after}, step.number, transaction.id, step.overlapped}, groups, saved);
  store::Commit commit{transaction, std::move(saved.staged),
                       basis.claim(std::move(saved.depends_on)), basis.lock_id()};
  commit.naming = step.naming;
  commit.lengths = basis.lengths();
  if (outcome.status.ok() && step.before_commit) outcome.status = step.before_commit(commit);
  if (!outcome.status.ok()) {
    static_cast<void>(connection.ask([&](store::Client& store, const Done<>& done) {
      store.abandon(transaction, groups);
      done(Nothing{});
    }));
    return outcome;
  }

  outcome.status = connection
                       .ask([&](store::Client& store, auto done) {
                         store.commit(std::move(commit), std::move(done));
                       })
                       .status();
  if (outcome.status.code == Code::kBusy) outcome.status.code = Code::kConflict;
  if (!outcome.status.ok()) return outcome;
  committed = transaction.id;
  program_.note_garbage();
  return outcome;
}

Result<Outcome> Chain::persist(Lock& lock, Step& step, bool& busy,
                               const std::function<Outcome(WorkerGroup&)>& attempt) {
  Setbacks setbacks(program_);
  Turns::Turn turn;  // From a rebuild to the end of the attempt that follows it.
  while (step.fate.ok()) {
    Outcome outcome;
    if (const std::shared_ptr<WorkerGroup> worker_group = worker_group_) {
      busy = true;
      worker_group->set_stake(stake());
      lock.unlock();
      setbacks.begin_try();
      outcome = attempt(*worker_group);
      setbacks.end_try(outcome);
      turn = nullptr;
      lock.lock();
      busy = false;
      idle_.notify_all();
      if (basis_) basis_->explain(outcome);
      if (outcome.status.ok()) return outcome;
      if (is_full(outcome.status)) full_.push_back(worker_group);
    } else if (running_ || saving_) {
      idle_.wait(lock);
    } else {
      outcome = rebuild(setbacks, turn);
      if (!outcome.status.ok()) {
        setbacks.end_try(outcome);
        turn = nullptr;
      }
    }
    if (outcome.status.ok()) continue;
    worker_group_ = nullptr;
    // A new workspace won't hold the earlier steps once they are saved, and may have room.
    if (is_full(outcome.status) && (unsaved_.front().get() != &step || !basis_->own.empty())) {
      idle_.wait(lock, [&] { return unsaved_.front().get() == &step; });
      if (worker_group_) full_.push_back(std::move(worker_group_));
      continue;
    }
    if (Status status = recover(outcome, step, setbacks); !status.ok()) {
      close_full_workspaces();
      return status;
    }
  }
  return step.fate;
}

// Otherwise the next workspace might find them in its way, and blame a disk that has room.
void Chain::close_full_workspaces() {
  if (running_ || saving_) return;
  for (const std::shared_ptr<WorkerGroup>& worker_group : std::exchange(full_, {}))
    worker_group->close();
}

// Prepares for another try, or gives the reason not to make one.
Status Chain::recover(const Outcome& outcome, Step& step, Setbacks& setbacks) {
  if (worker::has_strayed(outcome.status) && reach_.groups) {
    if (outcome.needed) reach_.groups->insert(*outcome.needed);
    if (!outcome.needed || ++widenings_ > kMostWidenings || reach_.when_wrong)
      reach_.groups.reset();
    if (reach_.when_wrong) reach_.when_wrong();
    basis_is_stale_ = locks_are_stale_ = true;
    return {};
  }
  const Status& status = outcome.status;
  switch (status.code) {
    case Code::kConflict:
      basis_is_stale_ = true;
      // Letting go of exclusive locks in order to take more may let other writers in, so it is the
      // last resort.
      if (exclusive_ && setbacks.pause_after_conflict()) return {};
      if (has_lost_locks(step)) {
        doom_from(step, lost_locks(*basis_));
        return step.fate;
      }
      if (basis_->locks && basis_->locks->is_brief() && ++brief_losses_ == kMostBriefLosses)
        return outlasted_brief_locks();
      guarded_.clear();
      locks_are_stale_ = true;
      locked_.insert(step.effects.arrays_written.begin(), step.effects.arrays_written.end());
      for (const auto& [array, blocks] : step.effects.read) locked_.insert(array);
      return step.rerunnable ? conflict() : Status{};
    case Code::kUnreachable:
      // A new suspect is passed over. One that comes up again may be merely slow.
      if (!setbacks.is_suspect_again(outcome.suspect)) break;
      least_patience_ =
          std::min(2 * std::max(least_patience_, program_.calls.patience()), kLongestPatience);
      break;
    case Code::kSnapshotLost:
      basis_is_lost_ = basis_is_stale_ = true;
      break;
    case Code::kExpired:
      basis_is_stale_ = true;
      break;
    case Code::kNoSpace:
      return setbacks.after_no_space(status);
    case Code::kCannotSpill:
      return setbacks.after_bad_disk(outcome);
    case Code::kNeedsSerial:  // The worker group has noted it.
      return {};
    case Code::kNoWorker:
    case Code::kBusy:
      break;
    default:
      return status;
  }
  brief_losses_ = 0;  // It may be the fault that outlasted them.
  return setbacks.after_fault(outcome, basis_->snapshot);
}

Outcome Chain::rebuild(Setbacks& setbacks, Turns::Turn& turn) {
  setbacks.begin_try();
  close_full_workspaces();
  // A workspace starts from its snapshot, which therefore must hold the steps that have been saved.
  if (basis_is_stale_ || !basis_->own.empty()) {
    if (Status status = renew_basis(); !status.ok()) return {.status = status};
  }
  // Not before the locks, whose holder may need a turn.
  if (setbacks.needs_workers_alone()) turn = program_.turns.wait({}, true);
  const auto worker_group = std::make_shared<WorkerGroup>(
      program_, basis_->arrays, basis_->snapshot,
      basis_->leaders.empty() ? leaders() : std::exchange(basis_->leaders, {}), least_patience_);
  for (const std::shared_ptr<Step>& step : unsaved_) {
    if (!step->fate.ok()) break;
    step->effects.overwritten.clear();
    for (Operation operation : step->operations) {
      operation.job.globals = operation.kept_globals.whole();
      for (int k = 0; k < table_refusals_; ++k)
        operation.job.globals = globals::with_more_tables(operation.job.globals);
      Outcome outcome = worker_group->run(operation, step->number);
      if (outcome.status.code == Code::kOtherTables && table_refusals_ < kMostTableRefusals) {
        ++table_refusals_;
        return {};
      }
      if (const ambient::UsedFile* file = find_changed(operation.files, outcome.files)) {
        doom_from(*step, changed_file(*step, operation, *file));
        return {};
      }
      if (outcome.failure)
        outcome.status =
            fault(Code::kBodyFailed, "a loop failed when it was run again after a fault: {}",
                  outcome.failure->cause);
      if (is_full(outcome.status)) full_.push_back(worker_group);
      if (!outcome.status.ok()) return outcome;
      // Only a body that reads a clock, or the like, can touch anything new.
      record(*step, outcome);
    }
    step->after = worker_group->next_launch();
  }
  worker_group_ = worker_group;
  return {};
}

Status Chain::renew_basis() {
  if (basis_ && std::exchange(locks_are_stale_, false)) basis_->locks.reset();
  Result<Basis> fresh = take_basis(program_, reach_, {locked_, may_be_brief_ || guarded_.empty()},
                                   basis_ ? basis_->locks : std::nullopt, !reruns_);
  if (!fresh.ok()) return fresh.status();
  for (const std::shared_ptr<Step>& step : unsaved_) {
    if (!step->fate.ok() || step->effects.read.empty()) continue;
    Status status = validate(*basis_, step->effects.read);
    if (status.code == Code::kConflict) {
      doom_from(*step, explain_conflict(*step));
    } else if (!status.ok()) {
      return status;
    }
  }
  basis_ = std::move(*fresh);
  ++bases_;
  basis_is_lost_ = basis_is_stale_ = false;
  worker_group_ = nullptr;
  return {};
}

Status Chain::validate(const Basis& basis, const blocks::BlockSets& read) const {
  return program_.connection
      ->ask([&](store::Client& store, auto done) {
        store.validate(basis.claim(read), std::move(done));
      })
      .status();
}

// Nobody can change a locked array, so a change to one shows that the lock has lapsed.
bool Chain::has_lost_locks(const Step& step) const {
  blocks::BlockSets read = step.effects.read;
  std::erase_if(read, [&](const auto& entry) { return !guarded_.contains(entry.first); });
  return !read.empty() && validate(*basis_, read).code == Code::kConflict;
}

// An exclusive step never conflicts, so any other program's change to what it read has a cause that
// the user must remove.
Status Chain::explain_conflict(const Step& step) const {
  // A step that writes would have met this conflict anyway, when it came to be saved.
  const bool only_reads = !step.rerunnable && !step.follows && step.operations.empty();
  if (!exclusive_) return basis_is_lost_ && only_reads ? lost_snapshot() : conflict();
  if (has_lost_locks(step)) return lost_locks(*basis_);
  std::vector<std::string> names;
  for (const auto& [slot, array] : basis_->arrays.live) {
    const ArrayId id = array->spec.id;
    if (listed_.contains(id)) continue;
    const auto read = step.effects.read.find(id);
    const bool changed =
        read != step.effects.read.end() && validate(*basis_, {*read}).code == Code::kConflict;
    if (changed || (guarded_.empty() && step.effects.arrays_written.contains(id)))
      names.push_back(array->spec.name);
  }
  return names.empty() ? lost_locks(*basis_) : unlisted(names);
}

void Chain::doom_from(const Step& first, const Status& cause) {
  const bool retry_helps = cause.code == Code::kConflict || cause.code == Code::kExists;
  const Status inherited =
      fault(retry_helps ? Code::kConflict : Code::kInvalid,
            "this step wrote nothing, because it follows one that failed: {}", cause.message);
  for (const std::shared_ptr<Step>& step : unsaved_)
    if (step->number >= first.number && step->fate.ok())
      step->fate = step.get() == &first ? cause : inherited;
  first_doomed_ = std::min(first_doomed_, first.number);
  if (first.overlapped) broken_ = inherited;
  if (first.rerunnable) basis_is_stale_ = true;
  worker_group_ = nullptr;
}

}  // namespace tarn::loops
