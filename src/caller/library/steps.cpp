#include "caller/library/steps.hpp"

#include <absl/cleanup/cleanup.h>

#include "base/os/signals.hpp"
#include "caller/library/crew.hpp"
#include "caller/library/deferral.hpp"
#include "caller/library/own_locks.hpp"
#include "caller/library/runtime.hpp"
#include "caller/library/step_names.hpp"
#include "caller/library/variable_watch.hpp"
#include "tarn/step.hpp"

namespace tarn {
namespace library {
namespace {

// A chain holds on to its snapshot, and lists all its commits in each later one.
constexpr std::uint32_t kLongestChain = 64;

struct Begun {
  std::shared_ptr<loops::Chain> chain;  // Null if there is nothing to save.
  std::shared_ptr<loops::Step> step;
  bool has_changed_variables = false;
  bool had_temporaries = false;  // Then its workspace still has them, and no step may follow it.
};

// These have no destructors, as steps may still run after those of a thread's objects.
thread_local loops::OpenStep* current_step = nullptr;
thread_local const Begun* current_begun = nullptr;
thread_local bool has_stepping_thread_ended = false;

struct ThreadState {
  std::weak_ptr<loops::Chain> chain;  // That the next step may join. Its saves keep it alive.

  // A closure that calls exit() never returns, and what runs afterwards is no part of its step.
  ~ThreadState() {
    has_stepping_thread_ended = true;
    if (std::exchange(current_step, nullptr) == nullptr) return;
    if (current_begun != nullptr && !is_forked_child() && !os::is_in_signal_handler())
      current_begun->chain->abandon(*current_begun->step);
  }
};
thread_local ThreadState this_thread;

std::set<ArrayId> locked_by(loops::Program& program, const StepOptions& options) {
  std::set<ArrayId> locked;
  for (const detail::Slot slot : options.locked) locked.insert(array_in(program, slot)->spec.id);
  return locked;
}

Begun begin_step(loops::Program& program, const StepOptions& options, const loops::Step& step,
                 const loops::Reach& reach) {
  std::shared_ptr<loops::Chain> chain =
      has_stepping_thread_ended ? nullptr : this_thread.chain.lock();
  if (chain && step.overlapped && options.locked.empty() && may_overlap()) {
    const auto follower = chain->begin(step);
    if (follower.ok() || follower.code() == Code::kNoMajority)
      return {chain, checked(kStep, follower)};
  }
  chain = nullptr;
  finish_saves();
  chain = std::make_shared<loops::Chain>(program, reach, locked_by(program, options));
  return {chain, checked(kStep, chain->begin(step))};
}

// A rival that saves the same step makes this one conflict, and those that began on top of it.
bool is_saved_by_now(loops::Program& program, const std::string& name) {
  try {
    return !name.empty() && !begin_named(program, name);
  } catch (const Error&) {
    return false;  // The conflict is true too, and the next try will meet this.
  }
}

Status save(loops::Program& program, const Begun& ran) {
  Status status = ran.chain->save(*ran.step);
  if (ran.has_changed_variables && status.code == Code::kOutcomeUnknown)
    set_left_changes(store::call_in(status), true);
  if (ran.has_changed_variables && status.ok()) set_left_changes(ran.step->name, false);
  if (status.code == Code::kConflict && is_saved_by_now(program, ran.step->name))
    status = {Code::kExists};
  if (status.code != Code::kExists || !ran.has_changed_variables) return status;
  return {Code::kConflict, "a step of this name was saved first. Nothing was written now"};
}

void call(const std::function<void()>& closure, loops::Program& program, loops::OpenStep& step,
          const StepOptions& options, bool is_outermost) {
  Deferral deferral(program, step);
  const Deferral::Scope scope(options.is_deferred ? &deferral : nullptr);
  try {
    closure();
  } catch (const OutcomeUnknown& inner) {  // Settling that would not answer for the step.
    throw Error(fmt::format("a step has written nothing, because within it {}", inner.what()));
  }
  if (is_outermost) deferral.note_end();
  deferral.wait();
}

Begun run_closure(loops::Program& program, const StepOptions& options, bool overlapped,
                  const std::function<void()>& closure, const loops::Reach& reach = {}) {
  std::optional<catalog::NamedStep> named;
  if (!options.name.empty() && !(named = begin_named(program, options.name))) return {};
  const loops::Slot first_slot = program.arrays.slots();

  Begun begun =
      begin_step(program, options, {.name = options.name, .overlapped = overlapped}, reach);
  loops::OpenStep open(*begun.chain, *begun.step);
  const auto give_up = [&] {
    current_step = nullptr;
    return begun.chain->abandon(*begun.step);
  };
  // It may have seen earlier steps on top of an old snapshot. What it throws is then true only if
  // they are saved, and nobody has changed what it read.
  const auto expect_true_state = [&] {
    if (!begun.chain->has_read_unsaved(*begun.step)) return;
    finish_saves();
    if (begun.chain->validate(*begun.step).code == Code::kConflict) raise(kStep, loops::conflict());
  };
  const absl::Cleanup note_changes = [&] {
    if (!options.name.empty()) set_left_changes(options.name, VariableWatch::has_seen_change());
  };
  const absl::Cleanup end_temporaries = [&] {
    if (program.arrays.end_temporaries() && !has_stepping_thread_ended) this_thread.chain.reset();
  };
  const Crew::OpenMark mark;
  current_step = &open;
  current_begun = &begun;
  const std::uint64_t told_before = failures_told();
  try {
    std::optional<ExclusiveMark> exclusive;
    if (!options.locked.empty()) exclusive.emplace(*begun.chain, locked_by(program, options));
    call(closure, program, open, options, true);
    check(kStep, open.flush());
    if (named)
      note_uses(program, begun.chain->savepoint(*begun.step).written.arrays_written,
                begun.step->log, first_slot, *named);
  } catch (const Error& error) {
    // The earlier step's own error says more, such as that its outcome is unknown.
    if (give_up()) finish_saves();
    if (!begun.step->has_met_fault) expect_true_state();
    const bool is_own_conflict =
        dynamic_cast<const Conflict*>(&error) != nullptr && failures_told() == told_before;
    if (is_own_conflict && !VariableWatch::has_seen_change() &&
        is_saved_by_now(program, options.name))
      return {};
    throw;
  } catch (...) {
    give_up();
    expect_true_state();
    throw;
  }
  current_step = nullptr;
  if (named) begun.step->named = std::move(*named);
  begun.has_changed_variables = VariableWatch::has_seen_change();
  begun.had_temporaries = program.arrays.end_temporaries();
  return begun;
}

void run_within(loops::Program& program, loops::OpenStep& outer, const StepOptions& options,
                const std::function<void()>& closure) {
  const Crew::StepLock turn;
  await_deferred();
  const openmp::OwnTasks tasks;
  loops::OpenStep::Mark mark = checked(kStep, outer.mark());
  try {
    call(closure, program, outer, options, false);
  } catch (...) {
    outer.roll_back(std::move(mark));
    throw;
  }
}

// Takes a part's status to the in_step() of its whole loop. Nothing between the two may heed it.
struct WholeMustRunAgain {
  Status status;
};

using Work = absl::FunctionRef<Status(loops::OpenStep&)>;

Status save_unless(const Status& failure, loops::Chain& chain, loops::Step& step) {
  if (failure.ok()) return chain.save(step);
  chain.abandon(step);
  return failure;
}

// Nothing shows beforehand which arrays a body will use, so all that are open are locked.
Status run_under_locks(loops::Program& program, Work work) {
  const std::set<ArrayId> left_out = ExclusiveMark::arrays_of_sleepers(program);
  std::set<ArrayId> locked;
  for (const auto& [slot, array] : program.arrays.census().live)
    if (!left_out.contains(array->spec.id)) locked.insert(array->spec.id);
  const auto chain = std::make_shared<loops::Chain>(program, loops::Reach{}, locked, true);
  const auto step = chain->begin({.has_all_arrays = true});
  if (!step.ok()) return step.status();
  const Begun begun{chain, *step};
  loops::OpenStep open(*chain, **step);
  const Crew::OpenMark mark;
  current_step = &open;
  current_begun = &begun;
  const absl::Cleanup close = [] { current_step = nullptr; };
  SerialWatch watch(program, *chain);
  const Status worked = work(open);
  const bool lacks_locks = watch.stop() || !left_out.empty();
  Status status = save_unless(worked, *chain, **step);
  const bool has_conflicted = status.code == Code::kConflict || status.code == Code::kExpired ||
                              (worked.ok() && status.code == Code::kInvalid);
  if (!lacks_locks || !has_conflicted) return status;
  return fault(Code::kExpired,
               "it went on without its locks, as the program's threads seemed to wait for each "
               "other, and another writer then changed data that it had used. Nothing was written. "
               "Don't wait for a thread within a serial body or an exclusive step");
}

Status run_in_own_step(loops::Chain& chain, Work work) {
  const auto step = chain.begin({.rerunnable = true});
  if (!step.ok()) return step.status();
  loops::OpenStep open(chain, **step);
  return save_unless(work(open), chain, **step);
}

// The runner has dealt with all else. These need the work to be called again.
bool needs_new_run(recovery::Cause cause, bool in_own_step) {
  using enum recovery::Cause;
  return cause == kStaticsChanged || (in_own_step && (cause == kConflict || cause == kNeedsCaller));
}

}  // namespace

loops::OpenStep* open_step() {
  return current_step == nullptr && Crew::member() != nullptr ? Crew::member()->step : current_step;
}

void finish_saves_unless_in_step() {
  if (open_step() == nullptr) finish_saves();
}

void step_on(detail::Slot array, const std::function<void()>& closure) {
  loops::Program& running = program(kStep);
  const Begun ran = run_closure(running, {}, false, closure, {.array = array});
  was_saved(save(running, ran));
}

void in_step(std::string_view what, const loops::Reach& reach,
             absl::FunctionRef<Status(loops::OpenStep&)> work,
             const std::function<void(recovery::Next)>& before_next_try) {
  const Crew::StepLock turn;
  loops::Program& running = program(what);
  await_deferred();
  loops::OpenStep* const outer = open_step();
  std::optional<loops::Chain> own;
  if (outer == nullptr) {
    finish_saves();
    own.emplace(running, reach);
  }
  recovery::Lessons lessons;
  recovery::Machine machine = running.recovery.machine_for(lessons);
  while (true) {
    const Status status = outer != nullptr ? work(*outer)
                          : own            ? run_in_own_step(*own, work)
                                           : run_under_locks(running, work);
    const recovery::Cause cause = recovery::cause_of(status);
    if (!needs_new_run(cause, own.has_value())) {
      if (outer != nullptr && outer->step().rerunnable && needs_new_run(cause, true))
        throw WholeMustRunAgain{status};
      return check(what, status);
    }
    const recovery::Action action =
        running.recovery.decide(machine, recovery::Setback{cause, status});
    check(what, action.verdict);
    if (action.next == recovery::Next::kRunInCaller) own.reset();
    if (before_next_try) before_next_try(action.next);
  }
}

void in_parts(const std::string& what, const std::function<void()>& parts) {
  loops::Program& running = program(what);
  if (open_step() != nullptr) return step(parts);
  diagnostics::Output printed;  // By the latest run.
  const int error_before = errno;
  int error_number = error_before;
  const absl::Cleanup hand_over = [&] {
    diagnostics::print(printed, what);
    errno = error_number;
  };
  const auto run = [&](loops::OpenStep& open) {
    loops::Step& whole = open.step();
    whole.has_parts = true;
    whole.has_all_arrays = false;  // A part may make a temporary.
    std::optional<Crew::OpenMark> mark;
    if (whole.rerunnable) mark.emplace(), current_begun = nullptr;
    loops::OpenStep* const before = std::exchange(current_step, &open);
    errno = error_before;
    const absl::Cleanup close = [&] {
      error_number = errno;
      current_step = before;
      running.arrays.end_temporaries();
      printed = std::move(whole.printed);
    };
    try {
      parts();
    } catch (const WholeMustRunAgain& again) {
      return again.status;
    }
    return open.flush();
  };
  VariableWatch::over([&] { in_step(what, {}, run); });
}

}  // namespace library

bool step(const StepOptions& options, const std::function<void()>& closure) {
  loops::Program& program = library::program("tarn::step");
  if (loops::OpenStep* outer = library::open_step()) {
    if (!options.locked.empty() || !options.name.empty())
      throw Error(
          "a step inside a step can't be exclusive or named. Give the options to the outer one");
    library::VariableWatch::over([&] { library::run_within(program, *outer, options, closure); });
    return true;
  }
  return library::VariableWatch::over([&] {
    const library::Begun ran = library::run_closure(program, options, false, closure);
    library::finish_saves();
    return ran.chain && library::was_saved(library::save(program, ran));
  });
}

Saving step_async(const StepOptions& options, const std::function<void()>& closure) {
  loops::Program& program = library::program("tarn::step_async");
  if (library::open_step() != nullptr) throw Error("tarn::step_async can't be used inside a step");
  thread_local std::uint64_t calls = 0;
  const std::uint64_t number = ++calls;
  library::Begun ran = library::VariableWatch::over(
      [&] { return library::run_closure(program, options, true, closure); });
  if (!ran.chain) return library::skipped_save();
  const bool may_grow = options.locked.empty() && !ran.had_temporaries &&
                        ran.step->number + 1 < library::kLongestChain;
  if (!library::has_stepping_thread_ended)
    library::this_thread.chain = may_grow ? ran.chain : nullptr;
  // Its failure may be told by any later call.
  std::string which = options.name.empty()
                          ? fmt::format("this thread's step_async number {}", number)
                          : fmt::format("the step named \"{}\"", options.name);
  const bool has_changed_variables = ran.has_changed_variables;
  auto save = [&program, ran = std::move(ran), which = std::move(which)] {
    Status status = library::save(program, ran);
    if (!status.ok()) status.message += ". That was " + which;
    return status;
  };
  return library::start_save(std::move(save), has_changed_variables);
}

}  // namespace tarn
