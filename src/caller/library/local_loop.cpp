#include "caller/library/local_loop.hpp"

#include "caller/library/crash_guard.hpp"
#include "caller/library/loan.hpp"
#include "caller/library/own_locks.hpp"
#include "process_state/ambient/ambient.hpp"
#include "process_state/ambient/exception_flags.hpp"
#include "process_state/ambient/nans.hpp"
#include "tarn/error.hpp"
#include "worker/execute/body_fibers.hpp"
#include "worker/execute/value_space.hpp"
#include "worker/partials.hpp"

// Each is null unless its sanitizer has been loaded.
extern "C" {
[[gnu::weak]] void __asan_init();
[[gnu::weak]] void __tsan_init();
}

namespace tarn::library {
namespace {

using detail::Bits;
using detail::context;
using detail::Point4;
using detail::Slot;

constexpr std::size_t kMostWritesInMemory = std::size_t{256} << 20;
constexpr std::size_t kMostPinnedBytes = std::size_t{256} << 20;
// So that a search for a value that is never read does end.
constexpr std::size_t kMostSkippedAccesses = 1'000'000;

#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
bool is_sanitized_alone() { return false; }
#else
bool is_sanitized_alone() { return __asan_init != nullptr || __tsan_init != nullptr; }
#endif

}  // namespace

// TARN_DEBUG runs bodies in this process, where breakpoints and sanitizers reach them. It is off
// because ten million iterations then take 2.3 to 2.4 s, not 0.13 to 0.37 s. Set it to debug a
// body. See journal/debugging.md.
bool runs_bodies_itself() {
  static const bool kDoes = loops::is_set("TARN_DEBUG") || is_sanitized_alone();
  return kDoes;
}

void prepare_local_loops() {
  if (__asan_init != nullptr || __tsan_init != nullptr)
    globals::heap::enter(globals::heap::Phase::kOff);
}

LocalLoop::LocalLoop(const loops::Program& program, loops::OpenStep& step,
                     const detail::Kernel& kernel)
    : arrays_(program.arrays.census()),
      step_(step),
      kernel_(kernel),
      memory_bytes_(std::min(program.most_kept_bytes() / 4, kMostWritesInMemory)) {}

Result<worker::Outcome> LocalLoop::run(const loops::Program& program, loops::OpenStep& step,
                                       const loops::Operation& operation, int& error_number) {
  if (Status status = step.flush(); !status.ok()) return status;
  LocalLoop loop(program, step, **worker::kernel_at(operation.job.kernel));
  const Loan loan;
  // Whoever has asked for every loop to run here wants to see a crash as it is.
  loop.run_body(operation, !program.serial_kernels.has_all(), error_number);
  if (!loop.outcome_.failure && !loan.is_unchanged())
    loop.fail(
        "the body changed one of its arguments, through a cast or by another name. Pass a copy of "
        "it, or write to one");
  worker::Outcome& outcome = loop.outcome_;
  if (!outcome.status.ok()) return outcome.status;
  if (outcome.failure) return std::move(outcome);
  if (Status status = loop.kept_->add(loop.writes_.take()); !status.ok()) return status;
  if (loop.kept_->batches() > 0) {
    Status status = step.run({loops::Operation::Writes{.more = loop.kept_}}).status();
    if (!status.ok()) return status;
  }
  return std::move(outcome);
}

void LocalLoop::run_body(const loops::Operation& operation, bool is_guarded, int& error_number) {
  // With no place for its own elements, every write comes here.
  const workspace::BlockTable<std::uintptr_t> no_blocks(arrays_.most_blocks + 1);
  own_tables_.resize(arrays_.slots);
  tables_.assign(arrays_.slots, no_blocks.data());
  const std::vector<detail::Target> targets(arrays_.slots);
  ambient::hook_printing_of_nans();
  detail::seen_nans = detail::SeenNans::kAsOne;
  context = {.written = 0, .tables = tables_.data(), .targets = targets.data(), .in_body = true};
  ambient::held.environment = ambient::flag_knowledge.cleared != 0;
  const globals::heap::TrackedLikeMain tracked;  // Later loops may use what it allocates.
  const ambient::LoopInCaller running;
  const openmp::OwnTasks tasks;
  current = this;
  const auto run_all = [&] { run_iterations(operation, error_number); };
  if (!is_guarded) {
    run_all();
  } else if (std::optional<std::string> crash = CrashGuard::run(run_all)) {
    fail(std::move(*crash));
  }
  StaticsTurn::slots_written_by_iteration = 0;
  if (std::optional<std::string> cause = ambient::take_thread_refusal()) fail(std::move(*cause));
  current = nullptr;
  ambient::held = {};
  context = {};
  detail::seen_nans = detail::SeenNans::kAsTheyAre;
}

void LocalLoop::run_iterations(const loops::Operation& operation, int& error_number) {
  errno = error_number;
  try {
    if (const auto* loop = std::get_if<loops::Operation::Loop>(&operation.kind)) {
      iterations_.emplace(loop->layout);
      run_chunks(operation.job.packed);
    } else {
      kernel_.call(operation.job.packed.data());
      end_iteration();
    }
  } catch (...) {
    fail_with_current_exception();
  }
  error_number = errno;
}

void LocalLoop::run_chunks(const Buffer& packed) {
  constexpr int kLast = kMaxRank - 1;
  const std::shared_ptr<const void> state(kernel_.load(packed.data()), kernel_.unload);
  const detail::Lattice all{.count = iterations_->spec().extents};
  const MutableBuffer values = worker::space_for_values(kernel_, worker::kOrderedChunk);
  worker::Partials partials(kernel_, state.get());
  for (Index begin = 0; begin < all.size(); begin += worker::kOrderedChunk) {
    const Index count = std::min(worker::kOrderedChunk, all.size() - begin);
    for (Index done = 0; done < count;) {
      context.index = all.at(begin + done);
      const detail::Row row{context.index[kLast],
                            std::min(count - done, all.count[kLast] - context.index[kLast]), 1,
                            values.data() + done * kernel_.value_size};
      kernel_.run_row(state.get(), row);
      done += row.count;
    }
    if (kernel_.fold == nullptr) continue;
    context.index = all.at(begin);
    worker::Partial partial{.first_chunk =
                                static_cast<std::uint64_t>(begin / worker::kOrderedChunk)};
    is_in_operator_ = true;
    kernel_.fold(state.get(), values.data(), {all, begin, count}, partial.bytes);
    partials.add(std::move(partial));
    is_in_operator_ = false;
  }
  is_in_operator_ = true;
  if (kernel_.merge != nullptr) outcome_.partials = {partials.total()};
}

Index LocalLoop::iteration() const {
  return iterations_ ? iterations_->position_of(context.index) : 0;
}

void LocalLoop::end_iteration() {
  const CrashGuard::Off off;
  const ambient::Kept kept;
  if (ambient::has_thread_refusal()) [[unlikely]]
    fail(ambient::take_thread_refusal().value_or(""));
  if (outcome_.failure) throw Error(outcome_.failure->cause);
  context.attention = false;
  pass_on_writes();
}

void LocalLoop::pass_on_writes() {
  for (const auto& entry : own_writes_.entries())
    writes_.add(array_in(entry.slot), entry, iteration());
  own_writes_.clear();
  StaticsTurn::slots_written_by_iteration.store(0, std::memory_order_relaxed);
  if (!writes_.is_full(memory_bytes_)) return;
  outcome_.status = kept_->add(writes_.take());
  if (!outcome_.status.ok()) refuse(outcome_.status.message);
}

const loops::KnownArray& LocalLoop::array_in(Slot slot) {
  if (is_in_operator_) refuse("a reduction's operator may do only arithmetic: it can't use arrays");
  const auto found = arrays_.live.find(slot);
  if (found == arrays_.live.end()) refuse(workspace::kDeadHandle);
  return *found->second;
}

layout::Place LocalLoop::locate(Slot slot, const Point4& index) {
  const loops::KnownArray& array = array_in(slot);
  if (!array.layout.contains(index)) refuse(array.out_of_bounds(index));
  return array.layout.place_of(index);
}

// No exception can leave an OpenMP region. Within one that the body has started, an access that
// fails is therefore skipped, and the loop fails once the iteration ends.
template <class Access>
auto LocalLoop::in_turn(Access access) -> decltype(access()) {
  const CrashGuard::Off off;
  const Crew::StepLock turn;
  if (Crew::member() == outer_member_ || skipped_accesses_ == kMostSkippedAccesses) return access();
  try {
    return access();
  } catch (const Error&) {
    fail_with_current_exception();
    ++skipped_accesses_;
    return decltype(access())();
  }
}

void LocalLoop::place_call(const detail::Anchor& anchor) {
  in_turn([&] { locate(anchor.slot, anchor.index); });
}

Bits LocalLoop::read(Slot slot, const Point4& index) {
  return in_turn([&] { return read(array_in(slot), locate(slot, index)); });
}

Bits LocalLoop::read_absent(Slot slot, BlockNumber block, std::uint64_t shifted) {
  const ambient::Kept kept;
  return in_turn([&] {
    const loops::KnownArray& array = array_in(slot);
    const Bits value = read(
        array, {block, static_cast<std::uint32_t>(shifted) - workspace::low_shift(array, block)});
    pin(array, block);
    return value;
  });
}

void LocalLoop::pin(const loops::KnownArray& array, BlockNumber block) {
  Buffer contents = step_.cached_block(array, block);
  if (contents.empty()) return;
  const std::size_t most_bytes = std::min(kMostPinnedBytes, loops::machine_memory_bytes() / 8);
  for (; pinned_bytes_ > most_bytes; pinned_.pop_front()) {
    *pinned_.front().first = 0;
    pinned_bytes_ -= pinned_.front().second.size();
  }
  auto& table = own_tables_[array.spec.slot];
  if (table.data() == nullptr) {
    table = workspace::BlockTable<std::uintptr_t>(array.layout.block_count());
    tables_[array.spec.slot] = table.data();
  }
  table[block] = reinterpret_cast<std::uintptr_t>(contents.data()) -
                 array.layout.shift_of(block) * array.element_size;
  pinned_bytes_ += contents.size();
  pinned_.emplace_back(&table[block], std::move(contents));
}

Bits LocalLoop::read(const loops::KnownArray& array, layout::Place place) {
  return own_writes_.read(array, place, [&] {
    const Result<Bits> value = outcome_.status.ok() ? step_.read(array, place) : outcome_.status;
    if (value.ok()) return *value;
    outcome_.status = value.status();
    refuse(outcome_.status.message);
  });
}

void LocalLoop::note_write(Slot slot) {
  const std::uint64_t bit = std::uint64_t{1} << slot % 64;
  auto& shown = StaticsTurn::slots_written_by_iteration;
  shown.store(shown.load(std::memory_order_relaxed) | bit, std::memory_order_relaxed);
  context.written |= bit;
  context.attention = true;
}

void LocalLoop::assign(Slot slot, const Point4& index, Bits value) {
  in_turn([&] {
    own_writes_.assign(slot, locate(slot, index), value);
    note_write(slot);
  });
}

void LocalLoop::add(Slot slot, const Point4& index, detail::Write::Kind kind, Bits increment) {
  in_turn([&] {
    const loops::KnownArray& array = array_in(slot);
    own_writes_.add(array, locate(slot, index), {.kind = kind, .bits = increment});
    note_write(slot);
  });
}

std::byte* LocalLoop::result_space(std::size_t size) {
  outcome_.partials = {{.bytes = std::vector<std::byte>(size)}};
  return outcome_.partials.front().bytes.data();
}

void LocalLoop::fail(std::string cause) {
  const Crew::StepLock turn;
  if (!outcome_.failure) outcome_.failure = {iteration(), std::move(cause)};
  context.attention = true;
}

void LocalLoop::refuse(std::string cause) {
  fail(cause);
  throw Error(cause);
}

void LocalLoop::fail_with_current_exception() { fail(worker::describe_current_exception()); }

}  // namespace tarn::library
