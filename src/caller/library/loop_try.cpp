#include "caller/library/loop_try.hpp"

#include <dlfcn.h>

#include "caller/library/local_loop.hpp"
#include "caller/library/runtime.hpp"
#include "caller/library/saves.hpp"
#include "caller/library/variable_watch.hpp"
#include "process_state/ambient/exception_flags.hpp"
#include "process_state/ambient/threads.hpp"
#include "worker/diagnostics/backtrace.hpp"

namespace tarn::library {
namespace {

using loops::Operation;
using worker::Outcome;

constinit std::atomic<std::uint64_t> loops_that_changed_statics = 0;

Status failure_of(const Operation& operation, worker::Failure failure) {
  std::string where;
  if (const auto* loop = std::get_if<Operation::Loop>(&operation.kind)) {
    const detail::Point4 index =
        detail::Lattice{loop->origin, loop->layout.extents}.at(failure.iteration);
    where = fmt::format("at index {}, ", layout::Layout(loop->layout).text_of(index));
  }
  const std::string backtrace = diagnostics::take_backtrace(failure.cause);
  return fault(Code::kBodyFailed, failure.reason, "{}{}. It has written nothing{}", where,
               failure.cause, backtrace);
}

// Those of Python, imports and exports, which TARN_SERIAL brings here too, use no variables.
bool is_tarns_own(const worker::CodeAddress& kernel) {
  Dl_info module{};
  return dladdr(*worker::kernel_at(kernel), &module) != 0 &&
         std::string_view(module.dli_fname).ends_with("/libtarn_dynamic.so");
}

}  // namespace

Status LoopTry::run(Task task) {
  draft_.reset();
  if (!error_number_) error_number_ = task.operation.job.ambient.thread.error_number;
  const auto next_try = [&](recovery::Next next, Outcome& outcome) {
    return revise(task, next, outcome) ? std::optional(draft_->operation()) : std::nullopt;
  };
  const Status drafted = draft(task.operation);
  Result<Outcome> result = drafted.ok() ? step_.run(draft_->operation(), next_try) : drafted;
  if (result.code() == Code::kCannotSpill && result.status().reason == Reason::kMustBeSerial &&
      form_->can_be_serial() && deferred_ == nullptr) {
    program_.serial_kernels.add(form_->job.kernel,
                                "a stream of its body's had an error on each node that was tried, "
                                "and a worker can't tell whether its disk is to blame");
    program_.serial_kernels.rule_out(form_->job.kernel, loops::SerialWay::kOnOneWorker);
    return run_here(task, *form_);
  }
  if (result.code() == Code::kRunsInCaller) return run_here(task, *form_);
  if (!result.ok()) return result.status();
  draft_->restore_output(*result);
  const bool is_other_form = form_->job.kernel != task.operation.job.kernel;
  if (task.has_run_serially != nullptr &&
      (form_->is_serial || program_.serial_kernels.has(form_->job.kernel)))
    *task.has_run_serially = true;
  return keep(draft_->operation(), std::move(*result), is_other_form ? Sequel{} : task.sequel);
}

Status LoopTry::draft(Operation operation) {
  form_ = std::move(operation);
  form_->what = what_;
  worker::Job& job = form_->job;
  if (job.packed.size() > worker::kMaxPackedBytes) {
    return fault(
        Code::kLimit,
        "its arguments take {} bytes, and the limit is {} MiB. Keep large data in an array",
        job.packed.size(), worker::kMaxPackedBytes >> 20);
  }
  form_->is_deferred = deferred_ != nullptr;
  form_->ends_step |= deferred_ != nullptr && deferred_->ends_step && !form_->has_sequel;
  if (const auto why = deferred_ ? program_.serial_kernels.reason_for(job.kernel) : std::nullopt)
    return loops::refuse_deferred(*why);
  if (form_->is_serial || program_.serial_kernels.has(job.kernel)) {
    if (stays_in_program_ ||
        program_.serial_kernels.way_for(*form_) == loops::SerialWay::kInProgram)
      return {Code::kRunsInCaller};
    take_turn();
  }
  if (has_run_here_) {
    errno = *error_number_;
    job.ambient = capture_settings();
  }
  captured_at_ = loops_that_changed_statics;
  draft_.emplace(program_, *form_, statics_, total_.thread,
                 has_earlier_state() ? deferred_->state : std::nullopt);
  return {};
}

bool LoopTry::revise(const Task& task, recovery::Next next, Outcome& outcome) {
  const Operation& given = task.operation;
  const bool is_rehearsal = form_->job.is_rehearsal;
  if (next == recovery::Next::kKeepStatics && is_rehearsal) {
    outcome.status = add_statics(outcome.statics);
    if (outcome.status.ok()) outcome.status = draft(given);
  } else if (next == recovery::Next::kRehearse && is_rehearsal) {
    // Without that reason it was heard at second hand.
    outcome.status = outcome.status.reason == Reason::kCannotRehearse
                         ? draft_serial(*form_, outcome.status.message)
                         : draft(given);
  } else if (next == recovery::Next::kRehearse && (given.can_be_serial() || task.serial_form)) {
    outcome.status = draft_rehearsal(task);
  } else {
    return draft_->revise(next, outcome);
  }
  return outcome.status.ok();
}

Status LoopTry::draft_rehearsal(const Task& task) {
  ++rehearsals_;
  // Another thread's loop may have initialised it.
  if (!has_latest_statics()) return draft(task.operation);
  if (std::holds_alternative<Operation::OnCall>(task.operation.kind))
    return draft_serial(task.operation, "");
  Operation serial = task.operation.can_be_serial() ? task.operation : task.serial_form();
  serial.job.is_rehearsal = true;
  return draft(std::move(serial));
}

Status LoopTry::draft_serial(Operation operation, const std::string& why) {
  if (deferred_ != nullptr) return loops::refuse_deferred(why);
  if (!why.empty()) program_.serial_kernels.announce_this_time(what_, why);
  operation.is_serial = true;
  operation.job.is_rehearsal = false;
  return draft(std::move(operation));
}

Status LoopTry::add_statics(const Buffer& written) {
  return (statics_ ? *statics_ : statics_.emplace()).add(written);
}

// The loop may start again for this, unless a body has run in the program.
Status LoopTry::outdated(Status status) const {
  if (has_earlier_state())
    return fault(Code::kBodyFailed,
                 "its body initialises a static, which the program has set differently while the "
                 "loop was waiting in a deferred step. It has written nothing. Have the program "
                 "reach that static before it calls the loop");
  if (!has_run_here_) status.reason = Reason::kStaticsChanged;
  return status;
}

Status LoopTry::run_here(const Task& task, Operation operation) {
  if (deferred_ != nullptr)
    return loops::refuse_deferred(
        program_.serial_kernels.reason_for(operation.job.kernel).value_or(""));
  if (!may_run_here_) return {Code::kRunsInCaller};
  if (Status status = program_.workers.check_cancelled(); !status.ok()) return status;
  const Result<loops::OpenStep::Mark> mark = step_.mark();
  if (!mark.ok()) return mark.status();
  take_turn();
  if (Status status = prepare(); !status.ok()) return status;
  program_.serial_kernels.announce(operation, false);
  hand_over();
  has_run_here_ = true;
  if (!is_tarns_own(operation.job.kernel)) VariableWatch::note_change();
  if (task.has_run_serially != nullptr) *task.has_run_serially = true;
  Result<Outcome> outcome = Outcome{};
  turn_.run_body(step_.chain(),
                 {mark->savepoint.written.arrays_written,
                  program_.arrays.handles_in(operation.job.packed.bytes())},
                 [&] { outcome = LocalLoop::run(program_, step_, operation, *error_number_); });
  ++loops_that_changed_statics;
  if (!outcome.ok()) return outcome.status();
  operation.job.globals = {};
  return keep(operation, std::move(*outcome), {});
}

Status LoopTry::keep(const Operation& operation, Outcome outcome, const Sequel& sequel) {
  total_.output.add(std::exchange(outcome.output, {}));
  if (outcome.failure) return failure_of(operation, std::move(*outcome.failure));
  if (const Buffer written = std::exchange(outcome.statics, {}); !written.empty()) {
    if (!has_latest_statics())
      return outdated(fault(Code::kBusy, "another thread's loop has changed statics"));
    if (Status status = add_statics(written); !status.ok()) return status;
    serial_kernel_ = operation.job.kernel;
  }
  if (Status status = sequel ? sequel(step_, outcome) : Status{}; !status.ok()) return status;
  has_changed_thread_ |= outcome.thread && !outcome.thread->is_as(operation.job.ambient.thread);
  has_run_in_parallel_ |= !operation.job.globals.empty() && !outcome.thread;
  total_.append(std::move(outcome));
  return {};
}

void LoopTry::take_turn() {
  if (turn_.is_held()) return;
  // They may be waiting for locks, whose holder needs the turn, and this loop would wait for them.
  await_saves();
  turn_.take(program_);
}

bool LoopTry::has_latest_statics() {
  take_turn();
  return has_earlier_state() || captured_at_ == loops_that_changed_statics;
}

bool LoopTry::has_earlier_state() const {
  return deferred_ != nullptr && deferred_->state && !deferred_->state->is_present;
}

// The order in which a body has made its changes is lost, so no thread may see some without the
// rest.
bool LoopTry::can_change_statics_unseen() const {
  const OtherThreads others = look_at_other_threads();
  return others == OtherThreads::kNone ||
         (others == OtherThreads::kAllAsleep && statics_->are_one_word());
}

Status LoopTry::prepare() {
  if (is_part_ && (serial_kernel_ || has_changed_thread_)) return {Code::kRunsInCaller};
  if (!statics_ || is_prepared_) return {};
  if (has_earlier_state() && statics_->are_redundant()) {
    statics_.reset();
    return {};
  }
  if (serial_kernel_ && total_.segments.empty() && !can_change_statics_unseen()) {
    statics_.reset();
    total_.thread.reset();
    total_.output = {};
    if (!may_run_here_) return {Code::kRunsInCaller};
    // In a step, each try that is dropped costs a replay.
    program_.serial_kernels.rule_out(*serial_kernel_, loops::SerialWay::kOnOneWorker);
    return outdated(
        fault(Code::kBusy, "another thread may use the variables that its body writes"));
  }
  // Two changes to different bytes of a word may well be to one number.
  Status status =
      serial_kernel_ && statics_->are_outdated()
          ? fault(Code::kBusy, "another thread has changed a variable that its body writes")
          : statics_->prepare();
  // During the save, another thread could change them unnoticed. A constant can wait.
  if (status.ok() && serial_kernel_) status = statics_->make();
  is_prepared_ = status.ok();
  if (!is_prepared_) {
    statics_.reset();
    total_.thread.reset();
  }
  if (status.code != Code::kBusy) return status;
  // Only the program itself can share a variable with that thread.
  if (serial_kernel_)
    program_.serial_kernels.rule_out(*serial_kernel_, loops::SerialWay::kOnOneWorker);
  return outdated(std::move(status));
}

bool LoopTry::take_back() {
  total_.thread.reset();
  // A constant that a rehearsal has found may stay, as nothing can tell when it was initialised.
  if (!serial_kernel_ || !statics_) return true;
  if (is_prepared_ && !statics_->take_back(ambient::has_callers_threads())) return false;
  if (std::exchange(is_prepared_, false)) ++loops_that_changed_statics;
  statics_.reset();
  return true;
}

LoopTry::~LoopTry() {
  if (is_prepared_ && serial_kernel_) make_statics();
}

void LoopTry::make_statics() {
  if (serial_kernel_) VariableWatch::note_change();
  if (deferred_ != nullptr) Deferral::pass_on(*statics_);
  if (statics_->make().ok()) statics_->make_final();
  statics_.reset();
  is_prepared_ = false;
  ++loops_that_changed_statics;
}

void LoopTry::hand_over() {
  const diagnostics::Output output = std::exchange(total_.output, {});
  is_part_ ? step_.step().printed.add(output) : diagnostics::print(output, what_);
  if (statics_ && prepare().ok()) make_statics();
  if (const int number = std::exchange(total_.math_error, {}).number) error_number_ = number;
  std::exchange(total_.made_time, {}).repeat();
  if (const auto left = std::exchange(total_.thread, std::nullopt)) {
    if (has_changed_thread_) VariableWatch::note_change();
    left->install();
    error_number_ = left->error_number;
  }
  if (std::exchange(has_run_in_parallel_, false)) ambient::note_parallel_loop(total_.raised_flags);
  if (error_number_) errno = *error_number_;
}

}  // namespace tarn::library
