#include "caller/library/loop_try.hpp"

#include <thread>

#include "caller/library/local_loop.hpp"
#include "caller/library/runtime.hpp"
#include "caller/library/saves.hpp"
#include "process_state/globals/globals.hpp"
#include "worker/diagnostics/backtrace.hpp"

namespace tarn::library {
namespace {

using loops::Operation;
using worker::Outcome;
using worker::Rehearse;

constinit std::mutex turns;
constinit std::atomic<std::uint64_t> loops_that_changed_statics = 0;

// With the turn.
void make_changes(globals::PendingWrites& statics,
                  const std::optional<ambient::ThreadState>& left) {
  statics.make();
  if (left) ambient::keep_own_files(left->own_files);
  ++loops_that_changed_statics;
}

Status lost_changes(const char* cause) {
  return fault(Code::kInvalid,
               "the loop was saved, but what its body did to variables is lost, as {}", cause);
}

bool have_same_values(const ambient::ThreadState& one, const ambient::ThreadState& other) {
  return one.thread_locals == other.thread_locals && one.modes == other.modes &&
         one.openmp == other.openmp;
}

Status failure_of(const Operation& operation, worker::Failure failure) {
  std::string where;
  if (const auto* loop = std::get_if<Operation::Loop>(&operation.kind)) {
    const detail::Point4 index =
        detail::Lattice{.count = loop->layout.extents}.at(failure.iteration);
    where = fmt::format("at index {}, ", layout::Layout(loop->layout).text_of(index));
  }
  const std::string backtrace = diagnostics::take_backtrace(failure.cause);
  return fault(Code::kBodyFailed, "{}{}. It has written nothing{}", where, failure.cause,
               backtrace);
}

// A rehearsal that has got its values ends as a failure does.
bool has_values(const Operation& operation, const Result<Outcome>& result) {
  return operation.job.rehearsal == Rehearse::kToInitialiser && result.ok() && result->failure &&
         !result->statics.empty();
}

// A loop that has been cut short runs again, without the iterations from its failure on.
Result<Outcome> run_to_lowest_failure(loops::OpenStep& step, const Operation& operation) {
  Result<Outcome> result = step.run(operation);
  while (result.ok() && result->is_cut_short && result->failure->iteration > 0) {
    Operation lower = operation;
    const worker::Failure& known = lower.job.known_failure.emplace(*result->failure);
    diagnostics::Output printed = std::move(result->output);
    result = step.run(lower);
    if (result.ok() && result->failure && result->failure->iteration == known.iteration)
      result->output.add(printed);
  }
  return result;
}

}  // namespace

LoopTry::~LoopTry() {
  if (undo_) undo_->take_back();
}

Status LoopTry::run(Task task) {
  Operation& operation = task.operation;
  has_stalled_tile_ = false;
  while (true) {
    Result<Outcome> result = launch(operation);
    if (result.ok()) return keep(operation, std::move(*result), task.sequel);
    if (result.code() != Code::kInitialises || !(operation.can_be_serial() || task.serial_form))
      return result.status();
    ++rehearsals_;
    if (!has_latest_statics()) continue;  // Another thread's loop may have initialised it.
    const Operation serial = operation.can_be_serial() ? operation : task.serial_form();
    if (std::optional<Result<Outcome>> ended = rehearse(serial)) {
      if (!ended->ok()) return ended->status();
      return keep(serial, std::move(**ended), operation.can_be_serial() ? task.sequel : Sequel{});
    }
  }
}

std::optional<Result<Outcome>> LoopTry::rehearse(Operation serial) {
  if (!std::holds_alternative<Operation::Call>(serial.kind)) {
    serial.job.rehearsal = Rehearse::kToInitialiser;
    Result<Outcome> result = launch(serial);
    if (has_values(serial, result)) {
      if (Status status = statics_->add(result->statics); !status.ok()) return status;
      has_changed_statics_ = true;
      return std::nullopt;
    }
    if (result.code() != Code::kInitialises) return result;
    if (result.status().message.empty()) return std::nullopt;  // It was heard at second hand.
    fmt::print(stderr, "tarn: {} runs serially, on one thread, this time: {}\n", what_,
               result.status().message);
  }
  serial.job.rehearsal = Rehearse::kToEnd;
  return launch(serial);
}

// Workers are first trusted to have made the program's large constant tables themselves, and bodies
// to need no system library's state.
Result<Outcome> LoopTry::launch(Operation& operation) {
  worker::Job& job = operation.job;
  if (job.packed.size() > worker::kMaxPackedBytes) {
    return fault(
        Code::kLimit,
        "its arguments take {} bytes, and the limit is {} MiB. Keep large data in an array",
        job.packed.size(), worker::kMaxPackedBytes >> 20);
  }
  operation.what = what_;
  if (runs_bodies_itself()) {
    if (!undo_) undo_.emplace();
    return LocalLoop::run(program_, step_, operation);
  }
  if (program_.serial_kernels.has(job.kernel)) take_turn();
  captured_at_ = loops_that_changed_statics;
  const ambient::TeamValues team =
      job.ambient.has_teams ? ambient::TeamValues::capture() : ambient::TeamValues();
  const std::vector<globals::Range> roots = team.places();
  job.ambient.thread.team = team;
  const auto* loop = std::get_if<Operation::Loop>(&operation.kind);
  // A single call has nothing to wait for, unless it is another thread of the program.
  if (loop != nullptr || job.ambient.has_threads) job.watched_after = 0;
  for (Buffer captured = capture_globals(roots);;) {
    job.globals = statics_->over(captured);
    ambient::ThreadState& thread = job.ambient.thread;
    // Which libraries' thread_local variables travel is settled with the globals.
    if (!captured.empty()) thread.thread_locals = ambient::capture_thread_locals();
    if (total_.thread) thread.go_on_from(*total_.thread);
    thread.own_files = total_.thread ? total_.thread->own_files : ambient::kept_own_files();
    if (thread.formats) job.ambient.process.formats = *thread.formats;

    Result<Outcome> result = run_to_lowest_failure(step_, operation);
    std::optional<Buffer> more;
    if (result.code() == Code::kOtherTables) {
      more = globals::capture_more_than(captured, roots);
    } else if (result.code() == Code::kNeedsLibraries) {
      Result<Buffer> with = globals::capture_with(result.status().message, captured, roots);
      if (!with.ok()) return with.status();
      more = std::move(*with);
    } else if (result.ok() && result->failure && result->failure->is_overrun) {
      // The iterations before it have written no static. It is just long, or else it waits for what
      // another thread of the program has set by now.
      job.watched_after = result->failure->iteration;
      program_.longest_iteration = loops::more_patient(program_.longest_iteration);
      has_stalled_tile_ = loop != nullptr && loop->stencil;
      if (!has_stalled_tile_) more = job.ambient.has_threads ? capture_globals(roots) : captured;
    } else if (result.ok() && result->failure) {
      more = globals::capture_more_after(result->failure->cause, captured, roots);
    }
    if (!more) return result;
    captured = std::move(*more);
  }
}

Status LoopTry::keep(const Operation& operation, Outcome outcome, const Sequel& sequel) {
  total_.output.add(std::exchange(outcome.output, {}));
  if (outcome.failure) return failure_of(operation, std::move(*outcome.failure));
  if (outcome.thread) {
    if (Status status = ambient::check_missed_files(outcome.thread->missed_files); !status.ok())
      return status;
  }
  const Buffer written = std::exchange(outcome.statics, {});
  if (!written.empty() ||
      (outcome.thread && outcome.thread->own_files != operation.job.ambient.thread.own_files)) {
    is_outdated_ = !has_latest_statics();
    if (is_outdated_) return fault(Code::kBusy, "another thread's loop has changed statics");
    if (Status status = written.empty() ? Status{} : statics_->add(written); !status.ok())
      return status;
    has_changed_statics_ = true;
  }
  if (Status status = sequel ? sequel(step_, outcome) : Status{}; !status.ok()) return status;
  has_run_in_parallel_ |= !operation.job.globals.empty() && !outcome.thread;
  callers_error_ = operation.job.ambient.thread.error_number;
  total_.append(std::move(outcome));
  return {};
}

void LoopTry::take_turn() {
  if (turn_) return;
  // They may be waiting for locks, whose holder needs the turn, and this loop would wait for them.
  await_saves();
  turn_ = std::unique_lock(turns);
}

bool LoopTry::has_latest_statics() {
  take_turn();
  return captured_at_ == loops_that_changed_statics;
}

Status LoopTry::prepare() {
  Status status = statics_->prepare();
  is_outdated_ = status.code == Code::kBusy;
  return status;
}

Outcome LoopTry::finish() {
  undo_.reset();
  if (has_changed_statics_) make_changes(*statics_, total_.thread);
  turn_ = {};
  return std::move(total_);
}

std::function<Status()> LoopTry::postpone() {
  if (undo_) {
    const bool has_lost_changes = undo_->take_back();
    undo_.reset();
    if (!has_lost_changes) return nullptr;
    return [] { return lost_changes("TARN_DEBUG has taken it back. Run the program again"); };
  }
  if (!has_changed_statics_ && !total_.thread) return nullptr;
  statics_->withdraw();
  return [statics = has_changed_statics_ ? statics_ : nullptr, left = std::move(total_.thread),
          changes = loops_that_changed_statics.load(), thread = std::this_thread::get_id(),
          before = ambient::ThreadState::capture()] {
    constexpr const char* kCause =
        "the program has changed them since. Call settle first, on the thread that ran the loop";
    const std::lock_guard turn(turns);
    const bool is_thread_as_it_was = thread == std::this_thread::get_id() &&
                                     have_same_values(before, ambient::ThreadState::capture());
    if (left && !is_thread_as_it_was && !have_same_values(before, *left))
      return lost_changes(kCause);
    if (statics) {
      if (changes != loops_that_changed_statics || !statics->prepare().ok())
        return lost_changes(kCause);
      make_changes(*statics, left);
    }
    if (left && is_thread_as_it_was) left->install();
    return Status{};
  };
}

}  // namespace tarn::library
