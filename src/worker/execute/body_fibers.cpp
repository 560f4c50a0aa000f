#include "worker/execute/body_fibers.hpp"

#include <cxxabi.h>
#include <malloc.h>
#include <unistd.h>

#include <csignal>
#include <cstring>

#include "base/os/process.hpp"
#include "process_state/ambient/deputy.hpp"
#include "process_state/ambient/environment.hpp"
#include "process_state/globals/globals.hpp"
#include "tarn/detail/unchanged.hpp"
#include "tarn/error.hpp"
#include "worker/execute/thread_scheduler.hpp"
#include "worker/segments.hpp"
#include "worker/statics.hpp"

namespace tarn::worker {
namespace {

using detail::context;
using globals::heap::tally;
using Kind = FiberState::Kind;

constexpr std::size_t kMostRoom = std::size_t{32} << 20;
constexpr int kMostFirstWaits = 64;

std::optional<Failure> explain_access(const void* address, const Launch& launch) {
  if (launch.state_heap() != nullptr && launch.state_heap()->holds(address))
    return Failure{.cause = detail::kWroteThroughCast};
  if (ambient::is_hidden_environment(address)) return Failure{.cause = ambient::kReadEnvironment};
  const std::optional<Status> known = globals::explain_fault(address);
  if (!known) return std::nullopt;
  return Failure{.cause = known->message, .reason = known->reason};
}

Failure failure_in(const Fibers::Crash& crash, const Launch& launch) {
  if (crash.cause != nullptr) return {.cause = crash.cause};
  if (crash.stack_overflow)
    return {.cause = fmt::format(
                "the body overflowed its stack of {} MiB. Keep large data in a std::vector",
                kBodyStackBytes >> 20),
            .has_overflowed = true};
  if (std::optional<Failure> known =
          crash.signal == SIGSEGV ? explain_access(crash.address, launch) : std::nullopt) {
    if (known->reason != Reason::kUsedCallersMemory) ambient::deputy::send_to_program();
    return *known;
  }
  std::string cause =
      fmt::format("the body crashed with signal {} ({})", crash.signal, sigdescr_np(crash.signal));
  if (crash.signal == SIGSEGV)
    cause += fmt::format(" at address {}. Pointers into the caller's memory mean nothing in a body",
                         crash.address);
  return {.cause = cause,
          .bad_address = crash.signal == SIGSEGV ? globals::address_of(crash.address) : 0};
}

}  // namespace

std::string describe_current_exception() {
  try {
    throw;
  } catch (const std::bad_alloc& error) {
    return fmt::format("the body threw: {}{}", error.what(), os::describe_address_limit());
  } catch (const std::exception& error) {
    return fmt::format("the body threw: {}", error.what());
  } catch (...) {
    return "the body threw something that is not a std::exception";
  }
}

BodyFibers::BodyFibers(ThreadScheduler& thread)
    : thread_(thread),
      launch_(thread.launch()),
      fibers_(thread.executor().fibers()),
      exceptions_(abi::__cxa_get_globals()),
      no_targets_(launch_.message().slots),
      is_warming_up_(segments::divide(launch_.message())) {}

template <void (BodyFibers::*kBody)()>
void BodyFibers::enter(void* self) {
  auto& fibers = *static_cast<BodyFibers*>(self);
  tally = {.is_counting = true};
  try {
    (fibers.*kBody)();
  } catch (...) {
    fibers.fail_with_current_exception();
  }
  fibers.thread_.ambient().look_at_flags();
  fibers.fibers_.finish();
}

void BodyFibers::set_context() {
  context.targets = state_.targets != nullptr ? state_.targets : no_targets_.data();
  context.error_number = launch_.is_serial() ? &detail::kNoError : &errno;
  globals::SealedHeap::in_use = launch_.state_heap();
  thread_.writes().open_log();
  thread_.executor().whereabouts().enter(launch_, watched_iteration());
}

Index BodyFibers::watched_iteration() const {
  if (state_.kind <= Kind::kIteration || state_.kind == Kind::kStaged ||
      state_.kind == Kind::kPlanned)
    return Whereabouts::kAtOwnIndex;
  if (state_.kind == Kind::kCall || state_.kind == Kind::kLanes) return iteration();
  return state_.kind == Kind::kTile ? Overrun::kOfTile : Whereabouts::kNoIteration;
}

Index BodyFibers::iteration() const {
  if (state_.kind == Kind::kCall) return state_.batch->call(state_.position).header.iteration;
  if (state_.kind == Kind::kLanes) return thread_.lanes().highest_iteration();
  return launch_.pieces()->layout().position_of(context.index);
}

void BodyFibers::start(FiberState state) {
  state_ = state;
  context.written = 0;
  context.attention = false;
  set_context();
  errno = 0;
  static constexpr std::array<void (*)(void*), 9> kEntries{enter<&BodyFibers::run_rows>,
                                                           enter<&BodyFibers::run_records>,
                                                           nullptr,
                                                           enter<&BodyFibers::run_call>,
                                                           enter<&BodyFibers::run_fold>,
                                                           enter<&BodyFibers::run_tile>,
                                                           enter<&BodyFibers::run_lanes>,
                                                           enter<&BodyFibers::run_staged>,
                                                           enter<&BodyFibers::run_planned>};
  stopped(fibers_.start(kEntries[static_cast<std::size_t>(state.kind)], this));
}

void BodyFibers::resume(Parked& parked, const void* value) {
  --suspended_;
  stopped(fibers_.resume(parked, value));
}

void BodyFibers::warm_up() {
  const detail::Stretch& piece = state_.piece->piece.iterations;
  segments::warm_up(launch_, thread_.ambient(), piece.begin, [&](Index iteration) {
    context.index = piece.lattice.at(iteration);
    const detail::Row row{context.index[kMaxRank - 1], 1, 1, thread_.cursor().row().results};
    thread_.ambient().begin();
    launch_.kernel().run_row(launch_.state(), row);
    thread_.ambient().end();
    thread_.writes().drop_all();
  });
  is_warming_up_ = false;
}

void BodyFibers::run_rows() {
  if (is_warming_up_) [[unlikely]]
    warm_up();
  Cursor& cursor = thread_.cursor();
  DenseRows& dense_rows = thread_.dense_rows();
  while (cursor.find_row()) {
    Index count = cursor.row().count;
    if (launch_.has_failed()) [[unlikely]] {
      count = cursor.count_before_failure();
    } else if (!dense_rows.skips(count)) {
      state_.kind = Kind::kDense;
      count = dense_rows.run(cursor);
      note_math_error();
      state_.kind = Kind::kRows;
    }
    if (count > 0) {
      detail::Row row = cursor.row();  // After a dense row, this would wait for all its stores.
      row.count = count;
      thread_.ambient().begin();
      launch_.kernel().run_row(launch_.state(), row);
      thread_.ambient().end();
    }
    cursor.skip(count);
    dense_rows.note_general(count);
  }
}

void BodyFibers::run_records() {
  thread_.records().begin_fiber();
  RecordRunner::drive(thread_.records());
}

void BodyFibers::run_call() { thread_.served_calls().run(*state_.batch, state_.position); }

void BodyFibers::run_fold() {
  const OpenPiece& piece = *state_.piece;
  context.index = piece.piece.iterations.lattice.at(piece.piece.iterations.begin);
  context.written = ~std::uint64_t{0};
  Partial partial{.first_chunk = piece.piece.chunk};
  launch_.kernel().fold(launch_.state(), piece.results.data(), piece.piece.iterations,
                        partial.bytes);
  thread_.partials().add(std::move(partial));
  // The operator may write statics too, so none of its calls is left to the caller.
  const auto& [lattice, begin, count, listed] = piece.piece.iterations;
  if (launch_.is_serial() && begin + count == lattice.size() &&
      !segments::divide(launch_.message()))
    thread_.partials().add(thread_.partials().total());
}

void BodyFibers::run_tile() {
  context.index = state_.tile->region.first;
  context.written = ~std::uint64_t{0};
  if (launch_.sweeps()->sweep(*state_.tile, thread_.outcome().math_error) ==
      Sweeps::Result::kBeyondRadius)
    fail(stencil_form::kBeyondRadius, false);
  thread_.ambient().end();
}

void BodyFibers::run_lanes() {
  context.written = ~std::uint64_t{0};
  thread_.lanes().compute_batch();
  note_math_error();
}

void BodyFibers::run_staged() { thread_.staged().run(); }

void BodyFibers::run_planned() { thread_.planned().run(); }

void BodyFibers::note_math_error() {
  if (errno == 0 || errno == EFAULT || launch_.is_serial()) [[likely]]
    return;
  const int number = std::exchange(errno, 0);
  if (!MathError::is_one(number)) return;
  const Pieces* pieces = launch_.pieces();
  const MathError error{pieces != nullptr ? pieces->layout().position_of(context.index) : 0,
                        number};
  thread_.outcome().math_error = std::max(thread_.outcome().math_error, error);
}

void BodyFibers::end_iteration() {
  note_math_error();
  thread_.ambient().end_iteration();
  if (thread_.ambient().has_objection()) [[unlikely]]
    fibers_.finish();
  if (state_.writes != nullptr && !is_warming_up_ && !thread_.rehearsal().is_on_trial()) {
    const InRuntime in_runtime;
    thread_.writes().pass_on(launch_.pieces()->layout().position_of(context.index));
  }
  if (state_.kind == Kind::kIteration) fibers_.finish();
}

bool BodyFibers::has_exception() const {
  const auto& exceptions = *static_cast<const ExceptionState*>(exceptions_);
  return exceptions.caught != nullptr || exceptions.uncaught > 0;
}

void BodyFibers::detach_iteration() {
  if (state_.kind == Kind::kRows) {
    ++state_.piece->holders;
    thread_.cursor().finish_iteration();
  } else if (state_.kind == Kind::kRecords) {
    thread_.records().detach();
  } else {
    return;
  }
  state_.kind = Kind::kIteration;
  context.attention = true;
}

std::size_t BodyFibers::room() const { return std::min(kMostRoom, launch_.working_bytes() / 2); }

std::size_t BodyFibers::bytes_held() const {
  return tally.bytes + (state_.writes != nullptr ? state_.writes->bytes() : 0);
}

// The first iteration may be about to set a global, or to fail. If a later one took its thread
// before that, it might never give it back.
bool BodyFibers::may_suspend(std::size_t more) {
  const bool is_first = context.index == Point4{} && state_.kind <= Kind::kIteration;
  if (is_first && first_waits_ < kMostFirstWaits) [[unlikely]] {
    ++first_waits_;
    return false;
  }
  return thread_.ambient().may_suspend() && memory_.admits(bytes_held() + more, suspended_, room());
}

const void* BodyFibers::suspend(Parked& into, std::size_t more) {
  detach_iteration();
  thread_.writes().set_logged_aside();
  if (state_.sample != nullptr) [[unlikely]]
    thread_.meter().pause();
  auto& exceptions = *static_cast<ExceptionState*>(exceptions_);
  const struct {
    FiberState state;
    Point4 index;
    std::uint64_t written;
    ExceptionState exceptions;
  } saved{state_, context.index, context.written, std::exchange(exceptions, {})};
  if (!thread_.ambient().note_suspension()) [[unlikely]]
    fibers_.finish();

  const std::size_t held = bytes_held() + more;
  const globals::heap::Tally own_tally = std::exchange(tally, {});
  memory_.add(held, suspended_);
  const void* value = fibers_.suspend(into);
  memory_.remove(held);
  tally = own_tally;

  state_ = saved.state;
  context.index = saved.index;
  context.written = saved.written;
  context.attention = true;
  set_context();
  exceptions = saved.exceptions;
  if (state_.sample != nullptr) [[unlikely]]
    thread_.meter().carry_on();
  return value;
}

void BodyFibers::stopped(Fibers::Ending ending) {
  tally = {};
  thread_.executor().whereabouts().leave();
  Team::disband();
  globals::SealedHeap::in_use = nullptr;
  // An iteration's is noted as it ends, and a shipped call's goes back with its result.
  const bool is_iterations =
      launch_.pieces() != nullptr && state_.kind != Kind::kFold && state_.kind != Kind::kTile;
  if (!is_iterations && ending != Fibers::Ending::kSuspended) note_math_error();
  thread_.outcome().raised_flags |= thread_.ambient().flags_to_report();
  if (ending != Fibers::Ending::kSuspended)
    ambient::Descriptors::of_this_thread().check_abandoned_streams();
  if (const int error = thread_.ambient().disk_fault(); error != 0) [[unlikely]]
    launch_.give_up(ambient::failed_disk(error));
  statics::check_for_writes(launch_);
  thread_.ambient().note_stop();
  if (thread_.ambient().has_objection()) [[unlikely]]
    heed_objection();
  context.tables = launch_.blocks().tables();
  if (ending == Fibers::Ending::kCrashed) {
    // If the body died holding the allocator's lock, this ends the worker rather than hang it, and
    // sooner than its caller would take it for a silent one and try the body elsewhere.
    constexpr useconds_t kLongestLockWait = 100'000;
    ualarm(kLongestLockWait, 0);
    mallinfo2();  // It takes every such lock.
    alarm(kRecoverySeconds);
    *static_cast<ExceptionState*>(exceptions_) = {};
    Failure crash = failure_in(fibers_.last_crash(), launch_);
    statics::check_for_writes(launch_);
    crash.cause += fibers_.last_crash().backtrace.text();
    crash.crashed = true;
    fail_with(std::move(crash));
    alarm(0);
  }
  thread_.writes().close_log();
  thread_.records().fold_if_full();
  if (ending == Fibers::Ending::kSuspended) {
    ++suspended_;
    thread_.reads().send_full();
    thread_.parts().send_full();
    thread_.calls().send_full();
    thread_.lanes().run_full();
  } else if (!launch_.is_over()) {
    end_fiber();
  }
}

void BodyFibers::heed_objection() {
  std::optional<ambient::Objection> objection = thread_.ambient().take_objection();
  if (!objection) return;
  switch (objection->remedy) {
    case ambient::Remedy::kSerial:
      return launch_.ask_for_caller(std::move(objection->cause));
    case ambient::Remedy::kRehearsal:
      return launch_.ask_for_rehearsal();
    case ambient::Remedy::kNone:
      return fail(std::move(objection->cause), true);
  }
}

// Fibers that ran rows end at their piece's end, or at a failure, which makes the rest needless.
void BodyFibers::end_fiber() {
  thread_.writes().drop_unlogged();
  if (state_.sample != nullptr) thread_.meter().drop_sample();
  if (state_.kind == Kind::kRows) return thread_.cursor().leave_piece();
  if (state_.kind == Kind::kCall) return thread_.served_calls().end(*state_.batch, state_.position);
  if (state_.kind != Kind::kIteration) return;
  state_.piece != nullptr ? thread_.cursor().release(*state_.piece)
                          : thread_.records().end_detached();
}

void BodyFibers::fail(std::string cause, bool crashed, Reason reason) {
  fail_with({0, std::move(cause), crashed, reason});
}

void BodyFibers::fail_with(Failure failure) {
  // It may have been told of one by a stream that it has not closed. One in memory can be full too.
  if (const int error = errno; ambient::is_disk_fault(error) &&
                               error != launch_.message().job.ambient.thread.error_number &&
                               ambient::Descriptors::of_this_thread().has_any_open())
    launch_.give_up(ambient::failed_disk(error, /*is_doubtful=*/error == ENOSPC));
  // The first trial is what the program would do, and a crash would end that.
  if (thread_.rehearsal().is_on_trial() &&
      !(failure.crashed && thread_.rehearsal().is_on_first_trial()))
    return thread_.rehearsal().note_failure();
  // The next fiber would warm up again, and wait for any lock that this one held.
  if (is_warming_up_) return launch_.give_up({Code::kNeedsSerial});
  if (state_.kind == Kind::kDense) return thread_.dense_rows().give_up();
  if (state_.kind == Kind::kLanes) return thread_.lanes().give_up();
  if (state_.kind == Kind::kStaged) return thread_.staged().give_up();
  if (state_.kind == Kind::kPlanned) return thread_.planned().give_up();
  if (state_.kind == Kind::kCall) return state_.batch->fail(state_.position, failure);
  failure.iteration = launch_.pieces()->layout().position_of(context.index);
  launch_.note_failure(failure.iteration);
  // Its thread may never rest, if it has started a later iteration.
  Outcome outcome{.failure = std::move(failure)};
  thread_.report_reads(outcome);
  launch_.report(std::move(outcome));
}

void BodyFibers::refuse(std::string cause, bool crashed, Reason reason) {
  fail(cause, crashed, reason);
  throw Error(cause);
}

[[gnu::noinline]] void BodyFibers::refuse_index(const View* view, Index i, Index j, Index k,
                                                Index l) {
  if (view == nullptr) refuse(workspace::kDeadHandle, false, Reason::kDeadHandle);
  refuse(view->array->out_of_bounds({i, j, k, l}));
}

void BodyFibers::fail_with_current_exception() {
  fail(ambient::take_thread_refusal().value_or(describe_current_exception()), false);
}

void BodyFibers::check_size(const char* what, std::size_t size) {
  if (size > kMaxPackedBytes) [[unlikely]]
    refuse(fmt::format("{} take {} bytes, and the limit is {} MiB. Keep large data in an array",
                       what, size, kMaxPackedBytes >> 20));
}

}  // namespace tarn::worker
