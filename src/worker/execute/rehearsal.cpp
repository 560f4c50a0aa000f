#include "worker/execute/rehearsal.hpp"

#include "process_state/collect.hpp"
#include "process_state/globals/globals.hpp"
#include "worker/execute/thread_scheduler.hpp"
#include "worker/statics.hpp"

namespace tarn::worker {
namespace {

using process_state::needs_serial;

using detail::Bits;
using detail::context;
using Kind = FiberState::Kind;

globals::Context places() { return {.stack = globals::address_of(__builtin_frame_address(0))}; }

Status must_go_on(const void* guard) {
  return fault(Code::kInitialises, Reason::kCannotRehearse,
               "the iteration that initialises {} also prints, or does something else that it "
               "would not do with the value in place. To keep it parallel, initialise that before "
               "the loop",
               globals::describe(guard));
}

}  // namespace

void Rehearsal::enter(const void* guard) {
  ++entries_;
  if (is_on_trial()) return;
  const ambient::Kept kept;
  Launch& launch = thread_.launch();
  if (Status status = try_twice(guard); !status.ok()) {
    launch.give_up(std::move(status));
  } else if (Result<Buffer> values = globals::written(places()); !values.ok()) {
    launch.ask_for_caller(values.status().message);
  } else {
    Outcome outcome{.status = {Code::kInitialises}};
    outcome.read = launch.why_over().read;
    outcome.statics = std::move(*values);
    thread_.report_reads(outcome);
    launch.report(std::move(outcome));
  }
  thread_.fibers().quit();
}

void Rehearsal::leave(const void* guard) { guards_.push_back(guard); }

void Rehearsal::note_failure() {
  thread_.launch().give_up(fault(Code::kInitialises, Reason::kCannotRehearse,
                                 "the iteration that initialises a static variable may fail"));
}

// The iteration that has come here is never resumed. The trials run on top of it.
Status Rehearsal::try_twice(const void* guard) {
  if (const void* written = globals::first_write_beside({})) return needs_serial(written);
  if (ambient::current_modes() != thread_.launch().message().job.ambient.thread.modes)
    return must_go_on(guard);
  index_ = context.index;
  no_targets_.resize(thread_.launch().message().slots);
  thread_.writes().drop_all();
  diagnostics::take_output();
  globals::heap::Lock().held().clear();
  thread_.ambient().note_blocks(true);

  const std::optional<Effects> first = try_once();
  if (const void* written = globals::first_write_beside(guards_)) return needs_serial(written);
  if (!first || guards_.empty()) return must_go_on(guard);
  const Result<Buffer> values = globals::written_so_far(places());
  if (!values.ok()) return {Code::kInitialises, values.status().message, Reason::kCannotRehearse};

  const std::size_t entries = entries_;
  thread_.ambient().note_blocks(false);
  if (try_once() != first || entries_ != entries) return must_go_on(guard);
  const Result<Buffer> later = globals::written_so_far(places());
  if (!later.ok() || *later != *values) return needs_serial(guard);
  statics::check_for_writes(thread_.launch());  // The values might rest on a library.
  return {};
}

// Gives nothing if it has an effect that can't be compared.
std::optional<Rehearsal::Effects> Rehearsal::try_once() {
  ++trials_;
  Effects effects;
  try {
    run(effects);
  } catch (...) {
    return std::nullopt;
  }
  thread_.writes().take_back_all();
  if (const HeldWrites* writes = thread_.fibers().state().writes) {
    for (const auto& [slot, place, assigned, terms, lowering, raising] : writes->entries()) {
      effects.insert(effects.end(), {slot, place.block, place.offset, Bits{assigned.has_value()},
                                     assigned.value_or(0), lowering, raising, terms.size()});
      effects.insert(effects.end(), terms.begin(), terms.end());
    }
  }
  thread_.writes().drop_all();
  if (!diagnostics::take_output().empty() || !has_callers_state()) return std::nullopt;
  return effects;
}

// Begins `effects` with the iteration's value, or the operator's.
void Rehearsal::run(Effects& effects) {
  const Launch& launch = thread_.launch();
  const detail::Kernel& kernel = launch.kernel();
  FiberState& fiber = thread_.fibers().state();
  std::vector<std::byte> value;
  if (fiber.kind == Kind::kFold) {
    thread_.ambient().begin();
    kernel.fold(launch.state(), fiber.piece->results.data(), fiber.piece->piece.iterations, value);
    thread_.ambient().end();
  } else {
    // With no piece it writes nothing in place, and within a call it does no scouting.
    fiber = {.depth = 1, .targets = no_targets_.data()};
    context.targets = fiber.targets;
    context.index = index_;
    const std::size_t alignment = std::bit_floor(kernel.value_size);
    value.resize(kernel.value_size + alignment);
    const std::size_t gap =
        -globals::address_of(value.data()) % std::max<std::size_t>(alignment, 1);
    const auto run_row = kernel.try_row != nullptr ? kernel.try_row : kernel.run_row;
    thread_.ambient().begin();
    run_row(launch.state(), {index_[kMaxRank - 1], 1, 1, value.data() + gap});
    thread_.ambient().end();
    value.erase(value.begin(), value.begin() + static_cast<std::ptrdiff_t>(gap));
    value.resize(kernel.value_size);
  }
  for (const std::byte byte : value) effects.push_back(static_cast<Bits>(byte));
}

bool Rehearsal::has_callers_state() const {
  const ambient::Left left = thread_.ambient().left_so_far();
  return !thread_.ambient().has_objection() && !left.has_unseen_state &&
         left.state.is_as(thread_.launch().message().job.ambient.thread);
}

}  // namespace tarn::worker
