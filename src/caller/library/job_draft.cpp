#include "caller/library/job_draft.hpp"

#include "caller/library/runtime.hpp"
#include "process_state/globals/globals.hpp"
#include "process_state/globals/more_tables.hpp"
#include "process_state/globals/stand_for.hpp"

namespace tarn::library {
namespace {

constexpr const char* kUsesTeamsMemory =
    "its body uses memory that only the program has, as some is that an OpenMP team allocated. To "
    "keep it parallel, allocate tables outside regions, or pass them as arguments";

constexpr const char* kWasNotKept =
    "its body needs memory or a library's state that was not kept when the loop was deferred. Run "
    "the step again, and it will be";

}  // namespace

EarlierState EarlierState::capture() {
  EarlierState state{capture_settings()};
  const process_state::Variables variables(is_own_worker());
  variables.add_to(state.settings.thread);
  state.statics = variables.statics();
  state.free_places = globals::free_places_in(state.statics);
  return state;
}

JobDraft::JobDraft(loops::Program& program, loops::Operation operation,
                   std::optional<globals::PendingWrites>& statics,
                   const std::optional<ambient::ThreadState>& thread,
                   std::optional<EarlierState> earlier)
    : program_(program),
      operation_(std::move(operation)),
      statics_(statics),
      thread_(thread),
      earlier_(std::move(earlier)),
      variables_(is_own_worker() && !earlier_) {
  worker::Job& job = operation_.job;
  if (earlier_) job.ambient = earlier_->settings;
  // A single call has nothing to wait for, unless it is another thread of the program.
  if (std::holds_alternative<loops::Operation::Loop>(operation_.kind) || job.ambient.has_threads)
    job.watched_after = 0;
  send();
}

bool JobDraft::revise(recovery::Next next, worker::Outcome& outcome) {
  using enum recovery::Next;
  if (earlier_ && (next == kSendTables || next == kSendLibraries || next == kSendMemory))
    return revise_earlier(next, outcome);
  switch (next) {
    case recovery::Next::kSendTables:
      return variables_.add_tables() && send();
    case recovery::Next::kSendLibraries: {
      const Status added = variables_.add_libraries(outcome.status.subject);
      if (!added.ok()) outcome.status = added;
      return added.ok() && send();
    }
    case recovery::Next::kSendMemory:
      return send_more_memory(outcome);
    case recovery::Next::kAllowOverrun:
      return allow_overrun(outcome.failure->iteration);
    case recovery::Next::kRunBelowFailure:
      restore_output(outcome);
      operation_.job.known_failure = outcome.failure;
      printed_ = std::move(outcome.output);
      return true;
    default:
      return false;
  }
}

// Later captures will have what this one lacks. But only tables can't have changed meanwhile.
bool JobDraft::revise_earlier(recovery::Next next, worker::Outcome& outcome) {
  Buffer& statics = earlier_->statics;
  if (next == recovery::Next::kSendTables) {
    if (!globals::capture_more_than(statics)) return false;
    const Buffer refused = std::exchange(statics, globals::with_more_tables(statics));
    return statics != refused && send();
  }
  if (next == recovery::Next::kSendLibraries) {
    const Status added = globals::capture_with(outcome.status.subject, statics, {}).status();
    outcome.status = added.ok() ? Status{Code::kBodyFailed, kWasNotKept} : added;
  } else if (globals::capture_more_after(statics, {})) {
    outcome.status = {Code::kBodyFailed, kWasNotKept};
  }
  return false;
}

void JobDraft::restore_output(worker::Outcome& outcome) const {
  const std::optional<worker::Failure>& known = operation_.job.known_failure;
  if (known && outcome.failure && outcome.failure->iteration == known->iteration)
    outcome.output.add(printed_);
}

bool JobDraft::send() {
  worker::Job& job = operation_.job;
  job.known_failure.reset();
  const Buffer& captured = earlier_ ? earlier_->statics : variables_.statics();
  job.globals = statics_ ? statics_->over(captured) : captured;
  if (!earlier_) variables_.add_to(job.ambient.thread);
  if (thread_) job.ambient.thread.go_on_from(*thread_);
  return true;
}

bool JobDraft::send_more_memory(worker::Outcome& outcome) {
  if (variables_.add_memory()) return send();
  const worker::CodeAddress kernel = operation_.serial_substitute.value_or(operation_.job.kernel);
  if (!operation_.is_serial && !program_.serial_kernels.has(operation_.job.kernel)) {
    if (!openmp::has_had_team()) return false;
    program_.serial_kernels.add(kernel, kUsesTeamsMemory);
  }
  program_.serial_kernels.rule_out(kernel, loops::SerialWay::kOnOneWorker);
  if (operation_.can_be_serial()) outcome.status = {Code::kRunsInCaller};
  return false;
}

// The iterations before it have written no static. It is just long, or else it waits for what
// another thread of the program has set by now.
bool JobDraft::allow_overrun(Index iteration) {
  const auto* loop = std::get_if<loops::Operation::Loop>(&operation_.kind);
  operation_.job.watched_after = iteration;
  has_stalled_tile_ = loop != nullptr && loop->stencil;
  // Several sweeps are first tried one by one, to find which it is.
  if (!has_stalled_tile_ || loop->sweeps == 1)
    program_.longest_iteration = loops::more_patient(program_.longest_iteration);
  if (has_stalled_tile_) return false;
  if (operation_.job.ambient.has_threads) variables_.capture_again();
  return send();
}

}  // namespace tarn::library
