#include "caller/library/loop_try.hpp"

#include "caller/library/local_loop.hpp"
#include "caller/library/runtime.hpp"
#include "caller/library/saves.hpp"
#include "process_state/ambient/exception_flags.hpp"
#include "process_state/ambient/openmp.hpp"
#include "process_state/globals/globals.hpp"
#include "process_state/globals/protection.hpp"
#include "worker/diagnostics/backtrace.hpp"

namespace tarn::library {
namespace {

using loops::Operation;
using worker::Outcome;

constexpr const char* kUsesTeamsMemory =
    "its body uses memory that only the program has, as some is that an OpenMP team allocated. To "
    "keep it parallel, allocate tables outside regions, or pass them as arguments";

constinit std::mutex turns;
constinit std::atomic<std::uint64_t> loops_that_changed_statics = 0;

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

Status LoopTry::run(Task task) {
  Operation& operation = task.operation;
  has_stalled_tile_ = false;
  if (!error_number_) error_number_ = operation.job.ambient.thread.error_number;
  while (true) {
    Result<Outcome> result = launch(operation);
    if (result.ok()) return keep(operation, std::move(*result), task.sequel);
    if (result.code() == Code::kRunsInCaller) return run_here(task, operation, "");
    if (result.code() != Code::kInitialises || !(operation.can_be_serial() || task.serial_form))
      return result.status();
    ++rehearsals_;
    if (!has_latest_statics()) continue;  // Another thread's loop may have initialised it.
    if (std::holds_alternative<Operation::Call>(operation.kind))
      return run_here(task, operation, "");

    Operation serial = operation.can_be_serial() ? operation : task.serial_form();
    serial.job.is_rehearsal = true;
    result = launch(serial);
    // A rehearsal that has got its values ends as a failure does.
    if (result.ok() && result->failure && !result->statics.empty()) {
      if (Status status = (statics_ ? *statics_ : statics_.emplace()).add(result->statics);
          !status.ok())
        return status;
    } else if (result.ok()) {
      return keep(serial, std::move(*result), operation.can_be_serial() ? task.sequel : Sequel{});
    } else if (result.code() == Code::kRunsInCaller) {
      return run_here(task, serial, "");
    } else if (result.code() != Code::kInitialises) {
      return result.status();
    } else if (!result.status().message.empty()) {  // Or else it was heard at second hand.
      return run_here(task, serial, result.status().message);
    }
  }
}

Status LoopTry::run_here(const Task& task, Operation operation, const std::string& why_this_time) {
  if (!may_run_here_) return {Code::kRunsInCaller};
  take_turn();
  if (Status status = prepare(); !status.ok()) return status;
  if (why_this_time.empty()) {
    program_.serial_kernels.announce(operation, false);
  } else {
    fmt::print(stderr, "tarn: {} runs serially, on one thread, this time: {}\n", what_,
               why_this_time);
  }
  hand_over();
  has_run_here_ = true;
  if (task.has_run_here != nullptr) *task.has_run_here = true;
  Result<Outcome> outcome = LocalLoop::run(program_, step_, operation, *error_number_);
  ++loops_that_changed_statics;
  if (!outcome.ok()) return outcome.status();
  operation.job.globals = {};
  return keep(operation, std::move(*outcome), {});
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
  if (program_.serial_kernels.has(job.kernel)) {
    if (!program_.serial_kernels.may_divide(operation)) return Status{Code::kRunsInCaller};
    take_turn();
  }
  if (has_run_here_) {
    errno = *error_number_;
    job.ambient = capture_settings();
  }
  captured_at_ = loops_that_changed_statics;
  const ambient::TeamValues team = ambient::TeamValues::capture();
  const std::vector<globals::Range> roots = team.places();
  job.ambient.thread.team = team;
  const auto* loop = std::get_if<Operation::Loop>(&operation.kind);
  // A single call has nothing to wait for, unless it is another thread of the program.
  if (loop != nullptr || job.ambient.has_threads) job.watched_after = 0;
  for (Buffer captured = capture_globals(roots);;) {
    job.globals = statics_ ? statics_->over(captured) : captured;
    ambient::ThreadState& thread = job.ambient.thread;
    // Which libraries' thread_local variables travel is settled with the globals.
    if (!captured.empty()) thread.thread_locals = ambient::capture_thread_locals();
    if (total_.thread) thread.go_on_from(*total_.thread);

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
      has_stalled_tile_ = loop != nullptr && loop->stencil;
      // Several sweeps are first tried one by one, to find which it is.
      if (!has_stalled_tile_ || loop->sweeps == 1)
        program_.longest_iteration = loops::more_patient(program_.longest_iteration);
      if (!has_stalled_tile_) more = job.ambient.has_threads ? capture_globals(roots) : captured;
    } else if (result.ok() && result->failure) {
      more = globals::capture_more_after(result->failure->cause, captured, roots);
      if (!more && openmp::has_had_team() &&
          result->failure->cause.starts_with(globals::kUsedCallersMemory)) {
        const worker::CodeAddress kernel = operation.serial_substitute.value_or(job.kernel);
        program_.serial_kernels.add(kernel, kUsesTeamsMemory);
        program_.serial_kernels.keep_whole(kernel);
        if (operation.can_be_serial()) return Status{Code::kRunsInCaller};
      }
    }
    if (!more) return result;
    captured = std::move(*more);
  }
}

Status LoopTry::keep(const Operation& operation, Outcome outcome, const Sequel& sequel) {
  total_.output.add(std::exchange(outcome.output, {}));
  if (outcome.failure) return failure_of(operation, std::move(*outcome.failure));
  if (const Buffer written = std::exchange(outcome.statics, {}); !written.empty()) {
    is_outdated_ = !has_latest_statics();
    if (is_outdated_) return fault(Code::kBusy, "another thread's loop has changed statics");
    if (Status status = (statics_ ? *statics_ : statics_.emplace()).add(written); !status.ok())
      return status;
    divided_ = operation.job.kernel;
  }
  if (Status status = sequel ? sequel(step_, outcome) : Status{}; !status.ok()) return status;
  has_run_in_parallel_ |= !operation.job.globals.empty() && !outcome.thread;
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
  if (!statics_ || is_prepared_) return {};
  Status status = statics_->prepare();
  is_prepared_ = status.ok();
  if (!is_prepared_) {
    statics_.reset();
    total_.thread.reset();
  }
  is_outdated_ = status.code == Code::kBusy;
  // Only the program itself can share a variable with that thread.
  if (is_outdated_ && divided_) program_.serial_kernels.keep_whole(*divided_);
  return status;
}

void LoopTry::hand_over() {
  diagnostics::print(std::exchange(total_.output, {}), what_);
  if (statics_ && prepare().ok()) {
    statics_->make();
    statics_.reset();
    is_prepared_ = false;
    ++loops_that_changed_statics;
  }
  if (const int number = std::exchange(total_.math_error, {}).number) error_number_ = number;
  if (const auto left = std::exchange(total_.thread, std::nullopt)) {
    left->install();
    error_number_ = left->error_number;
  }
  if (std::exchange(has_run_in_parallel_, false)) ambient::note_parallel_loop(total_.raised_flags);
  if (error_number_) errno = *error_number_;
}

}  // namespace tarn::library
