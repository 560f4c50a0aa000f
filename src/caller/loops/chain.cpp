#include "caller/loops/chain.hpp"

#include <absl/cleanup/cleanup.h>

#include "caller/history/recorder.hpp"
#include "caller/loops/commit.hpp"
#include "caller/loops/digests.hpp"
#include "caller/loops/own_changes.hpp"
#include "caller/loops/run_operation.hpp"

namespace tarn::loops {

using worker::Outcome;

namespace {

// New homes cost the overlap of the saves that they wait for, and the blocks that were in memory.
constexpr double kGainWorthNewHomes = 1.1;
constexpr int kMostFreshStarts = 2;

}  // namespace

Chain::Chain(Program& program, Reach reach, std::set<ArrayId> exclusive, bool may_be_brief)
    : program_(program), footing_(std::move(reach), std::move(exclusive), may_be_brief) {}

Result<std::shared_ptr<Step>> Chain::begin(Step step) {
  Lock lock = runner_.lock();
  welcome_back(lock);
  // One that is saved during the check may yet come after a write that the check has missed.
  for (const std::shared_ptr<Step>& earlier : steps_.all) {
    const auto& written = earlier->log.effects().arrays_written;
    step.unsaved_beneath.insert(written.begin(), written.end());
    step.unrepeatable.insert(earlier->unrepeatable.begin(), earlier->unrepeatable.end());
  }
  if (Status status = check_is_current(lock); !status.ok()) return status;
  if (!steps_.broken.ok()) return steps_.broken;
  step.number = steps_begun_++;
  step.follows = !footing_.is_stale() || !steps_.all.empty();
  runner_.set_lasting(!step.rerunnable);  // To one that is, a lost snapshot costs only time.
  if (!step.follows) {
    if (Status status = runner_.renew_basis(lock); !status.ok()) return status;
  }
  return steps_.all.emplace_back(std::make_shared<Step>(std::move(step)));
}

// A step may share an older snapshot only if a new one would show nothing more.
Status Chain::check_is_current(Lock& lock) {
  if (footing_.is_stale() || !steps_.broken.ok()) return {};
  StepLog all;
  all.note_all_read(footing_.basis().arrays.live);
  store::Unchanged claim = footing_.basis().claim(all.effects().read);
  if (saving_ != CallId{}) claim.own.push_back(saving_);
  lock.unlock();
  const Result<Nothing> holds = program_.connection->ask(
      [&](store::Client& store, auto done) { store.validate(std::move(claim), std::move(done)); });
  lock = runner_.lock();
  return holds.status();
}

// A node that was passed over can have its groups again only in a new workspace, which needs no
// replay once the earlier steps are saved.
void Chain::welcome_back(Lock& lock) {
  if (!runner_.workspace() || steps_.all.empty() ||
      !runner_.workspace()->is_short_of(present_leaders(program_), kGainWorthNewHomes))
    return;
  runner_.wait(lock, [&] { return steps_.all.empty(); });
  runner_.drop_workspace();
}

Status Chain::check_room(const Step& step, std::size_t bytes) const {
  const std::size_t limit = program_.most_kept_bytes();
  if (step.log.kept_bytes() + bytes <= limit) return {};
  return fault(
      Code::kLimit,
      "a step keeps its puts, element writes and arguments until it is saved, and may keep "
      "{} MiB of them here. This has written nothing. Use several smaller puts or steps",
      limit >> 20);
}

Result<Outcome> Chain::run(Step& step, Operation operation, const Revise& revise) {
  const auto admit = [&] {
    operation.ends_step |= step.rerunnable && !step.has_parts && !operation.has_sequel;
    step.log.share_globals(operation);
    runner_.make_resumable(operation);
    if (std::holds_alternative<Operation::Loop>(operation.kind))
      operation.lots = std::make_shared<std::shared_ptr<LotWork>>();
    return operation.is_resident ? Status{} : check_room(step, operation.bytes());
  };
  if (Status status = admit(); !status.ok()) return status;
  Duration spent{};
  std::optional<FreshStart> fresh;
  Sighting shown;
  const auto attempt = [&](WorkerGroup& worker_group) {
    const Time began = program_.connection->loop().now();
    worker_group.transactions().serve(step);
    worker_group.fresh_start = fresh ? &*fresh : nullptr;
    Outcome ran = run_operation(worker_group, operation, step.number);
    worker_group.fresh_start = nullptr;
    spent = program_.connection->loop().now() - began;
    if (fresh && fresh->reason != nullptr) return Outcome{};
    // The next try uses the lots that this one has finished, so the step depends on their reads.
    if (!ran.status.ok() && operation.lots && *operation.lots) {
      const Lock relock = runner_.lock_to_drop();
      step.log.note({.read = (*operation.lots)->read()});
    }
    if (!ran.status.ok() || ran.failure) return ran;
    shown = {.blocks = step.shown_by(operation, ran)};
    if (!shown.blocks.empty() && !ran.needs_new_workers) {
      Outcome asked = add_digests(worker_group, shown.blocks, shown.digest.emplace(0));
      if (!asked.status.ok()) return asked;
    }
    if (operation.conclude) operation.conclude(ran);
    return ran;
  };
  Lock lock = runner_.lock();
  cover_new_arrays(step);
  ++uses_;
  const absl::Cleanup used = [this] { ++uses_ended_, --uses_; };
  const auto try_revised = [&](recovery::Next next, Outcome& failed) {
    std::optional<Operation> revised = revise ? revise(next, failed) : std::nullopt;
    if (!revised) return false;
    operation = std::move(*revised);
    failed.status = admit();
    return failed.status.ok();
  };
  Outcome outcome;
  for (int starts = 0;; ++starts) {
    fresh.reset();
    if (starts < kMostFreshStarts) {
      fresh.emplace().is_step_empty = step.log.empty();
      fresh->is_alone = steps_.all.size() == 1;
    }
    outcome = runner_.run(lock, step, attempt, try_revised);
    if (!fresh || fresh->reason == nullptr) break;
    if (fresh->awaits_saves) {
      runner_.wait(lock, [&] { return steps_.all.front().get() == &step; });
    } else {
      history::note_setback("new-homes", {Code::kBusy, fresh->reason.load()}, std::nullopt, spent);
    }
    runner_.drop_workspace();
  }
  step.has_met_fault = !outcome.status.ok() && outcome.status.code != Code::kBodyFailed;
  if (!outcome.status.ok()) return outcome.status;
  if (outcome.failure) {
    step.sightings.add(
        {step.log.size(), step.sightings.unseen(step.unrepeatable_in(outcome.read))});
    return outcome;
  }
  step.append(std::move(operation), outcome, spent, std::move(shown));
  if (runner_.workspace()) step.after = runner_.workspace()->next_launch();
  return outcome;
}

Status Chain::read(Step& step, Slot slot, const Boxes& boxes, const TakeBox& take) {
  Lock lock = runner_.lock();
  Sighting shown{step.log.size()};
  const Outcome outcome = fetch(lock, step, [&](WorkerGroup& worker_group) {
    shown.blocks.clear();
    Outcome fetched = fetch_boxes(worker_group, slot, boxes, take);
    // With no launch, it has read only what is saved.
    if (!fetched.status.ok() || worker_group.next_launch() == 0) return fetched;
    shown.blocks = step.sightings.unseen(step.unrepeatable_in(fetched.read));
    if (shown.blocks.empty()) return fetched;
    Outcome asked = add_digests(worker_group, shown.blocks, shown.digest.emplace(0));
    return asked.status.ok() ? fetched : asked;
  });
  if (!outcome.status.ok()) return outcome.status;
  step.log.note(outcome);
  step.sightings.add(std::move(shown));
  return {};
}

Result<std::uint64_t> Chain::read_ahead(Step& step, Slot slot, const Boxes& boxes,
                                        const TakeBox& take) {
  Lock lock = runner_.lock();
  const Outcome outcome = fetch(lock, step, [&](WorkerGroup& worker_group) {
    return fetch_boxes(worker_group, slot, boxes, take);
  });
  if (!outcome.status.ok()) return outcome.status;
  return footing_.number();
}

bool Chain::note_read(Step& step, std::uint64_t snapshot, ArrayId array, BlockNumber block) {
  const Lock lock = runner_.lock();
  if (snapshot != footing_.number()) return false;
  worker::ArrayEffects effects;
  effects.read[array].add(block);
  step.log.note(effects);
  return true;
}

Outcome Chain::fetch(Lock& lock, Step& step, Runner::Attempt attempt) {
  cover_new_arrays(step);
  ++uses_;
  const absl::Cleanup used = [this] { ++uses_ended_, --uses_; };
  Outcome outcome = runner_.run(lock, step, attempt);
  step.has_met_fault = !outcome.status.ok();
  return outcome;
}

// An operation may use any array that was open when it began. Those that other threads open later
// don't matter, and must not make it start again.
void Chain::cover_new_arrays(const Step& step) {
  if ((step.has_all_arrays && !step.follows) || !footing_.lacks_arrays(program_.arrays)) return;
  footing_.mark_stale();
  runner_.drop_workspace();
}

Savepoint Chain::savepoint(const Step& step) {
  const Lock lock = runner_.lock_to_drop();
  Savepoint savepoint = step.log.savepoint();
  savepoint.unrepeatable = step.unrepeatable;
  return savepoint;
}

bool Chain::roll_back(Step& step, Savepoint savepoint) {
  const Lock lock = runner_.lock_to_drop();
  if (step.log.size() == savepoint.operations) return false;
  step.unrepeatable = std::move(savepoint.unrepeatable);
  step.sightings.roll_back(savepoint.operations, step.unrepeatable);
  step.log.roll_back(std::move(savepoint));
  runner_.drop_workspace();
  return true;
}

blocks::BlockSets Chain::dependencies(const Step& step) {
  const Lock lock = runner_.lock_to_drop();
  return step.log.effects().read;
}

bool Chain::has_read_unsaved(const Step& step) {
  const Lock lock = runner_.lock_to_drop();
  return step.has_read_unsaved();
}

bool Chain::has_read_or_overwritten(const Step& step, ArrayId array, BlockNumber block) {
  const Lock lock = runner_.lock_to_drop();
  const worker::ArrayEffects& effects = step.log.effects();
  return std::ranges::any_of(std::array{&effects.read, &effects.overwritten},
                             [&](const auto* sets) {
                               const auto found = sets->find(array);
                               return found != sets->end() && found->second.contains(block);
                             });
}

void Chain::restore_dependencies(Step& step, blocks::BlockSets earlier) {
  const Lock lock = runner_.lock_to_drop();
  step.log.set_reads(std::move(earlier));
  step.sightings.forget_errors();
}

void Chain::doom(Step& step, const Status& cause) {
  const Lock lock = runner_.lock();
  runner_.doom_from(step, cause);
}

Status Chain::validate(const Step& step) {
  store::Unchanged reads = claim(dependencies(step));
  return program_.connection
      ->ask([&](store::Client& store, auto done) {
        store.validate(std::move(reads), std::move(done));
      })
      .status();
}

store::Unchanged Chain::claim(blocks::BlockSets blocks) {
  const Lock lock = runner_.lock_to_drop();
  return footing_.basis().claim(std::move(blocks));
}

Status Chain::save(Step& step) {
  Lock lock = runner_.lock();
  const auto note_transaction = [this](const CallId& id) {
    const Lock relock = runner_.lock_to_drop();
    saving_ = id;
  };
  const auto attempt = [&](WorkerGroup& worker_group) {
    Lock relock = runner_.lock();
    const Basis basis = footing_.basis();
    const std::uint32_t after = step.after;
    relock.unlock();
    return commit(program_, worker_group, basis, step, after, note_transaction);
  };
  Status status = step.fate;
  if (step.log.has_writes_to_save() || !step.name.empty() || step.has_read_unsaved() ||
      (step.before_commit && !step.log.empty())) {
    status = runner_.run(lock, step, attempt).status;
  } else if (runner_.workspace()) {
    runner_.workspace()->transactions().take(step);  // It has uploaded nothing.
  }
  status.ok() ? runner_.note_saved_step() : runner_.doom_from(step, status);
  if (status.ok())
    own_changes().note_saved(program_.arrays, step.log.effects(), !step.name.empty());
  if (step.of_lots) status.ok() ? step.of_lots->note_saved() : step.of_lots->abandon();
  if (const CallId committed = std::exchange(saving_, {}); status.ok() && committed != CallId{})
    footing_.basis().own.push_back(committed);
  TARN_CHECK(steps_.all.front().get() == &step);
  steps_.all.pop_front();
  runner_.wake_waiters();
  // The chain may last much longer, while a later step's closure runs. But a rerunnable step that
  // has conflicted needs its locks for its next run.
  if (!step.rerunnable || status.code != Code::kConflict) footing_.drop_locks();
  return status;
}

bool Chain::abandon(Step& step) {
  const Lock lock = runner_.lock_to_drop();
  step.fate = fault(Code::kInvalid, "the step has been given up");
  if (!step.log.empty()) runner_.drop_workspace();
  if (step.rerunnable) footing_.mark_stale();
  TARN_CHECK(steps_.all.back().get() == &step);
  steps_.all.pop_back();
  if (!step.rerunnable && steps_.all.empty()) footing_.drop_locks();
  return steps_.first_doomed < step.number;
}

bool Chain::unlock_if_unused() {
  const Lock lock = runner_.lock();
  if (is_in_use()) return false;
  footing_.drop_locks();
  return true;
}

}  // namespace tarn::loops
