// The life of a fiber: how it starts, is suspended, ends and fails.
#include <cxxabi.h>
#include <malloc.h>
#include <unistd.h>

#include <csignal>
#include <cstring>

#include "tarn/error.hpp"
#include "worker/globals/globals.hpp"
#include "worker/run.hpp"
#include "worker/statics.hpp"

namespace tarn::worker {
namespace {

using detail::context;

constexpr std::uint64_t kCallsPerTiming = 16;
constexpr std::uint64_t kCallsPerCount = 512;
constexpr double kMostBodyGrowth = 4;
constexpr unsigned kRecoverySeconds = 2;

// The Itanium C++ ABI's __cxa_eh_globals.
struct ExceptionState {
  void* caught = nullptr;
  unsigned uncaught = 0;
};

std::string cause_of(const Fibers::Crash& crash) {
  if (crash.stack_overflow)
    return fmt::format("the body overflowed its stack of {} MiB. Keep large data in a std::vector",
                       kBodyStackBytes >> 20);
  if (crash.signal == SIGSEGV) {
    if (std::optional<std::string> cause = globals::explain_fault(crash.address)) return *cause;
  }
  std::string cause =
      fmt::format("the body crashed with signal {} ({})", crash.signal, sigdescr_np(crash.signal));
  if (crash.signal == SIGSEGV)
    cause += fmt::format(" at address {}. Pointers into the caller's memory mean nothing in a body",
                         crash.address);
  return cause;
}

}  // namespace

template <void (Run::*kBody)()>
void Run::enter(void* run) {
  try {
    (static_cast<Run*>(run)->*kBody)();
  } catch (...) {
    current().fail_with_current_exception();
  }
  current().fibers_.finish();
}

void Run::start(Strand strand) {
  strand_ = strand;
  context.written = 0;
  context.attention = false;
  const bool in_rows = strand.kind == Strand::Kind::kRows;
  context.targets = (in_rows ? *strand.piece->targets : no_targets_).inlined.data();
  if (in_rows ? visits_.is_scouting() : visits_.is_sampling())
    context.tables = visits_.blind_tables();
  open_increments();
  static constexpr std::array<void (*)(void*), 7> kEntries{
      enter<&Run::run_rows>, enter<&Run::run_rows>, enter<&Run::run_rows>, nullptr,
      enter<&Run::run_call>, enter<&Run::run_fold>, enter<&Run::run_tile>};
  stopped(fibers_.start(kEntries[static_cast<std::size_t>(strand.kind)], this));
}

inline detail::Row Run::take_up(OpenPiece& piece, Index position) {
  strand_.piece = &piece;
  strand_.position = position;
  replays_.begin_row();
  return piece.party != nullptr ? piece.party->enter(position) : cursor_.enter(piece, position);
}

void Run::run_rows() { drive(*this); }

// An abandoned iteration comes back here with a jump, and the loop goes on with the next. Returning
// from a function after such a jump would cost a mispredicted branch for each.
[[gnu::noipa]] void Run::drive(Run& run) {
  __builtin_setjmp(run.replays_.exit());
  if (run.reads_.has_full()) run.reads_.send_full();
  const auto run_row = [&run, call = run.launch_->kernel().run_row, state = run.launch_->state() ](
      const detail::Row& row) __attribute__((always_inline)) {
    run.ambient_.begin();
    call(state, row);
    run.ambient_.end();
  };
  while (run.strand_.kind == Strand::Kind::kRows && run.cursor_.find_row()) {
    const Index whole = run.cursor_.row().count;
    const Index count = run.dense_rows_.skips(whole) ? whole : run.run_dense();
    detail::Row row = run.cursor_.row();
    row.count = count;
    run.replays_.begin_row();
    if (count > 0) run_row(row);
    run.cursor_.skip(count);
    run.dense_rows_.note_general(count);
  }
  while (run.strand_.kind == Strand::Kind::kReplays && run.replays_.has_ready()) {
    const auto [piece, position] = run.replays_.take();
    run_row(run.take_up(*piece, position));
    run.cursor_.release(*std::exchange(run.strand_.piece, nullptr));
  }
  while (run.strand_.kind == Strand::Kind::kVisits && run.guests_.has_next()) {
    const auto [party, position] = run.guests_.take();
    const detail::Row row = run.take_up(party->piece(), position);
    if (!run.cursor_.follows_failure()) run_row(row);
    run.cursor_.release(*std::exchange(run.strand_.piece, nullptr));
  }
}

Index Run::run_dense() {
  strand_.kind = Strand::Kind::kDense;
  const Index left_to_general = dense_rows_.run(cursor_);
  strand_.kind = Strand::Kind::kRows;
  return left_to_general;
}

void Run::run_call() {
  if (making_single_call_ && traffic().queued_ns == 0) traffic().queued_ns = launch_->age_ns();
  Incoming& batch = *strand_.batch;
  const CallRecord call = batch.call(strand_.position);
  import_writes(call);
  if (call.header.copies != 0) reads_.copy(*launch_->view(call.header.slot), call.header.block);
  begin_call(site_of(batch));
  ambient_.begin();
  if (!try_in_window(batch.kernel(), {call.header.slot, call.header.block}, call.bytes))
    batch.kernel().call(call.bytes);
  ambient_.end();
  end_call();
  export_writes(batch.results());
}

void Run::run_fold() {
  const OpenPiece& piece = *strand_.piece;
  const detail::Kernel& kernel = launch_->kernel();
  context.index = piece.piece.iterations.lattice.at(piece.piece.iterations.begin);
  context.written = ~std::uint64_t{0};
  Partial partial{.first_chunk = piece.piece.chunk};
  kernel.fold(launch_->state(), piece.results.data(), piece.piece.iterations, partial.bytes);
  partials_.add(std::move(partial));
}

void Run::run_tile() {
  context.index = strand_.tile->region.first;
  context.written = ~std::uint64_t{0};
  if (launch_->sweeps()->sweep(*strand_.tile) == Sweeps::Result::kBeyondRadius)
    fail("the body reached beyond the stencil's radius", false);
  ambient_.end();
}

void Run::end_iteration() {
  ambient_.end_iteration();
  if (ambient_.has_objection()) [[unlikely]]
    fibers_.finish();
  const ambient::Kept kept;
  if (is_sample()) [[unlikely]] {
    drop_writes();
  } else if (strand_.writes != nullptr) {
    pass_on_writes(launch_->pieces()->layout().position_of(context.index));
  }
  if (strand_.kind == Strand::Kind::kIteration) fibers_.finish();
}

const void* Run::suspend(Parked& into) {
  if (strand_.kind == Strand::Kind::kRows) {
    strand_.kind = Strand::Kind::kIteration;
    ++strand_.piece->holders;
    cursor_.finish_iteration();
  } else if (strand_.kind < Strand::Kind::kIteration) {
    strand_.kind = Strand::Kind::kIteration;
  }
  keep_increments();
  if (strand_.sample != nullptr) [[unlikely]] {
    ++strand_.sample->waits;
    if (!strand_.sample->part)
      strand_.sample->started -= launch_->host().loop.now().time_since_epoch();
  }
  auto& exceptions = *static_cast<ExceptionState*>(exceptions_);
  const struct {
    Strand strand;
    Point4 index;
    std::uint64_t written;
    void* caught;
    unsigned uncaught;
  } saved{strand_, context.index, context.written, std::exchange(exceptions.caught, nullptr),
          std::exchange(exceptions.uncaught, 0)};
  ambient_.note_suspension();

  const void* value = fibers_.suspend(into);

  strand_ = saved.strand;
  context.index = saved.index;
  context.written = saved.written;
  context.attention = true;
  const bool has_targets = strand_.kind == Strand::Kind::kIteration && strand_.piece->targets;
  context.targets = (has_targets ? *strand_.piece->targets : no_targets_).inlined.data();
  open_increments();
  exceptions = {saved.caught, saved.uncaught};
  if (strand_.kind == Strand::Kind::kIteration && strand_.piece->party != nullptr)
    strand_.piece->party->enter(strand_.position);
  if (strand_.sample != nullptr && !strand_.sample->part) [[unlikely]]
    strand_.sample->started += launch_->host().loop.now().time_since_epoch();
  return value;
}

Bits Run::await_bits(Parked& into) {
  Bits bits = 0;
  std::memcpy(&bits, suspend(into), sizeof bits);
  return bits;
}

void Run::stopped(Fibers::Ending ending) {
  statics::check_for_writes(*launch_);
  replays_.forget();
  ambient_.note_stop();
  if (ambient_.has_objection()) [[unlikely]]
    heed_objection();
  context.tables = launch_->tables();
  if (is_in_shipped_call()) drop_increments();  // It has failed, if it has any left.
  context.increments.own = 0;
  if (context.increments.next != increments_.data()) pass_on_increments();
  context.increments = {};
  if (ending == Fibers::Ending::kSuspended) {
    ++suspended_;
    reads_.send_full();
    parts_.send_full();
    calls_.send_full();
    lanes_.run_full();
    return;
  }
  if (ending == Fibers::Ending::kCrashed) {
    // If the body died holding the allocator's lock, this ends the worker rather than hang it.
    alarm(kRecoverySeconds);
    mallinfo2();  // It takes every such lock.
    *static_cast<ExceptionState*>(exceptions_) = {};
    fail(cause_of(fibers_.last_crash()), true);
    alarm(0);
  }
  if (!launch_->is_over()) end_strand();
}

void Run::heed_objection() {
  std::optional<ambient::Objection> objection = ambient_.take_objection();
  if (!objection) return;
  if (objection->allows_serial) return launch_->ask_for_serial(std::move(objection->cause));
  fail(std::move(objection->cause), true);
}

// Fibers that ran rows end at their piece's end, or at a failure, which makes the rest needless.
void Run::end_strand() {
  drop_writes();
  if (strand_.sample != nullptr) drop_sample();
  if (strand_.kind == Strand::Kind::kRows) return cursor_.leave_piece();
  if (strand_.kind <= Strand::Kind::kIteration && strand_.piece != nullptr)
    return cursor_.release(*strand_.piece);
  if (strand_.kind != Strand::Kind::kCall || !strand_.batch->end(strand_.position)) return;
  const std::shared_ptr<Incoming> batch = std::move(incoming_.extract(strand_.batch).mapped());
  batch->reply(site_of(*batch));
}

void Run::fail(std::string cause, bool crashed) {
  if (strand_.kind == Strand::Kind::kDense) return dense_rows_.give_up();
  if (strand_.kind == Strand::Kind::kCall)
    return strand_.batch->fail(strand_.position, {0, std::move(cause), crashed});
  const Index iteration = launch_->pieces()->layout().position_of(context.index);
  launch_->note_failure(iteration);
  outcome_.add({.failure = Failure{iteration, std::move(cause), crashed}});
}

void Run::refuse(std::string cause, bool crashed) {
  fail(cause, crashed);
  throw Error(cause);
}

void Run::fail_with_current_exception() {
  try {
    throw;
  } catch (const std::exception& error) {
    fail(fmt::format("the body threw: {}", error.what()), false);
  } catch (...) {
    fail("the body threw something that is not a std::exception", false);
  }
}

void Run::check_size(const char* what, std::size_t size) {
  if (size > kMaxPackedBytes) [[unlikely]]
    refuse(fmt::format("{} take {} bytes, and the limit is {} MiB. Keep large data in an array",
                       what, size, kMaxPackedBytes >> 20));
}

// A call that seems to have written every array sends all its reads to read_own(), which counts
// them.
void Run::begin_call(placement::Site& site, bool may_count) {
  ++strand_.depth;
  if (strand_.sample != nullptr) return;
  const std::uint64_t run = site.runs++;
  const bool counts_reads = run % kCallsPerCount == 0 && (may_count || run == 0);
  if (!counts_reads && run % kCallsPerTiming != 1 && run > kCallsPerTiming) return;
  if (counts_reads) context.written = ~std::uint64_t{0};
  strand_.sample = samples_.take();
  *strand_.sample = {.site = &site,
                     .depth = strand_.depth,
                     .counts_reads = counts_reads,
                     .started = launch_->host().loop.now()};
}

// Its arguments and its part count as awaited, or thousands of calls would start before the first
// had shown how much they fetch.
void Run::begin_fetching_call(placement::Site& site, const detail::Anchor& anchor,
                              std::size_t size) {
  constexpr double kUnknownPartBytes = 64 << 10;
  ++strand_.depth;
  if (strand_.sample != nullptr) return;
  context.written |= bit_of(anchor.slot);  // So that read() is given its reads' indices.
  strand_.sample = samples_.take();
  *strand_.sample = {
      .site = &site, .depth = strand_.depth, .part = Part{anchor.slot, anchor.index}};
  const double part_bytes =
      site.misses.measured() ? site.reads.value() * site.bytes_per_read.value() : kUnknownPartBytes;
  bytes_awaited_ += strand_.sample->bytes_held = size + static_cast<std::size_t>(part_bytes);
}

void Run::drop_sample() {
  bytes_awaited_ -= strand_.sample->bytes_held;
  samples_.give(std::exchange(strand_.sample, nullptr));
}

void Run::end_call() {
  Sample* sample = strand_.sample;
  if (sample != nullptr && sample->depth == strand_.depth) {
    placement::Site& site = *sample->site;
    if (const std::optional<Part> part = std::exchange(sample->part, {})) {
      site.note_fetch(part->touched, part->reads, part->bytes_fetched,
                      std::max(0, sample->waits - part->fetches));
    } else if (sample->counts_reads) {
      site.reads.add(static_cast<double>(sample->reads));
    } else if (sample->waits == 0 || !site.body_ns.measured()) {
      const Duration taken = launch_->host().loop.now() - sample->started;
      site.body_ns.add_time(static_cast<double>(taken.count()), kMostBodyGrowth);
    }
    drop_sample();
  }
  --strand_.depth;
  replays_.keep_iteration();
}

void Run::note_wait() {
  if (strand_.sample != nullptr) ++strand_.sample->waits;
}

// The suspension that the fiber has just come back from was no remote read.
void Run::note_shared_work(double ns) {
  if (strand_.sample == nullptr) return;
  --strand_.sample->waits;
  strand_.sample->started -= Duration(static_cast<std::int64_t>(ns));
}

std::byte* Run::result_space(std::size_t size) {
  check_size("a call's results", size);
  if (is_in_shipped_call()) return strand_.batch->begin_result(strand_.position, size);
  local_result_.resize(std::max(local_result_.size(), size));
  return local_result_.data();
}

const std::byte* Run::take_result(const CallRecord& result) {
  if (result.header.state != CallHeader::State::kOk) [[unlikely]]
    refuse({reinterpret_cast<const char*>(result.bytes), result.header.size},
           result.header.state == CallHeader::State::kCrashed);
  drop_writes();
  import_writes(result);
  return result.bytes;
}

}  // namespace tarn::worker
