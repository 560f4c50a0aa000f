// Element operations that were not finished inline: in a body, in a step, or straight to the store.
#include "base/exact/modes.hpp"
#include "caller/library/crew.hpp"
#include "caller/library/deferral.hpp"
#include "caller/library/local_loop.hpp"
#include "caller/library/own_locks.hpp"
#include "caller/library/runtime.hpp"
#include "caller/library/steps.hpp"
#include "caller/loops/own_changes.hpp"
#include "caller/loops/sums.hpp"
#include "caller/resident/hands.hpp"
#include "tarn/error.hpp"
#include "worker/execute/thread_scheduler.hpp"

namespace tarn::detail {

constinit thread_local Context context;

namespace {

using Kind = blocks::ElementOp::Kind;

Result<Bits> in_step(loops::OpenStep& step, const loops::Arrays::Pointer& array,
                     layout::Place place, const blocks::ElementOp& op, bool needs_value) {
  Result<Bits> before = needs_value ? step.read(*array, place) : Bits{0};
  if (!before.ok() || op.kind == Kind::kRead ||
      (op.kind == Kind::kCompareExchange && *before != op.expected))
    return before;
  const Status status = op.kind == Kind::kFetchAdd ? step.add(array, place, op.operand)
                                                   : step.assign(array, place, op.operand);
  return status.ok() ? before : status;
}

Result<Bits> in_store(loops::Program& program, const loops::KnownArray& array,
                      blocks::ElementOp op) {
  if (Status status = library::StaticsTurn::admit_access(program, array, op.kind != Kind::kRead);
      !status.ok())
    return status;
  const auto ask = [&] {
    return program.connection->ask<Bits>([&](store::Client& store, auto done) {
      store.element_in(array.layout, op, std::move(done));
    });
  };
  if (op.kind != Kind::kFetchAdd || !workspace::is_float(array.spec.type) ||
      exact::current_modes() == exact::Modes::kDefault)
    return ask();
  // The store adds in the default modes, so the sum is made here.
  const Bits increment = op.operand;
  op.kind = Kind::kRead;
  Result<Bits> found = ask();
  for (op.kind = Kind::kCompareExchange; found.ok();) {
    op.expected = *found;
    op.operand = loops::add_as_is(array.spec.type, op.expected, increment);
    found = ask();
    if (found.ok() && *found == op.expected) break;
  }
  return found;
}

// Returns the value before the operation, if `needs_value`.
[[gnu::noinline]] Bits in_caller(const char* what, Slot slot, Point4 index, blocks::ElementOp op,
                                 bool needs_value) {
  loops::Program& program = library::program(what);
  const loops::Arrays::Pointer array = library::array_in(program, slot);
  if (!array->layout.contains(index)) throw Error(array->out_of_bounds(index));
  const layout::Place place = array->layout.place_of(index);
  op = {op.kind,      array->spec.id, array->shape, place.block,
        place.offset, op.operand,     op.expected,  {array->stored_length}};
  library::finish_saves_unless_in_step();
  const library::Crew::StepLock turn;
  library::Deferral* const deferral = library::Deferral::open();
  if (deferral != nullptr && !deferral->is_settled()) [[unlikely]] {
    if (!needs_value) {
      deferral->add_write([=] { in_caller(what, slot, index, op, false); });
      return 0;
    }
    deferral->wait();
  }
  loops::OpenStep* step = library::open_step();
  const Result<Bits> before = step != nullptr ? in_step(*step, array, place, op, needs_value)
                                              : in_store(program, *program.in_last_tier(array), op);
  if (!before.ok())
    library::raise(
        fmt::format("{} of \"{}\"{}", what, array->spec.name, array->layout.text_of(index)),
        before.status());
  if (step == nullptr)
    loops::own_changes().note_elements(*array, array->layout.position_of(index), 1,
                                       op.kind == Kind::kWrite);
  return *before;
}

[[gnu::noinline]] Bits read_in_caller(Slot slot, Index i, Index j, Index k, Index l) {
  return in_caller("a read", slot, {i, j, k, l}, {.kind = Kind::kRead}, true);
}

void add_in_body(Slot slot, const Point4& index, Write::Kind kind, Bits increment) {
  const worker::InRuntime in_runtime;
  library::LocalLoop* local = library::LocalLoop::current;
  local != nullptr ? local->add(slot, index, kind, increment)
                   : worker::ThreadScheduler::current().writes().add(slot, index, kind, increment);
}

// Null in a body. Its loops must run outside any InRuntime, which would hide the errno that they
// leave.
library::Deferral* deferral_of_caller() {
  return context.in_body || library::LocalLoop::current != nullptr ? nullptr
                                                                   : library::Deferral::open();
}

[[gnu::noinline]] Bits read_in_runtime(Slot slot, Index i, Index j, Index k, Index l) {
  if (library::Deferral* deferral = deferral_of_caller()) deferral->run_all();
  const worker::InRuntime in_runtime;
  if (library::LocalLoop* local = library::LocalLoop::current) [[unlikely]]
    return local->read(slot, {i, j, k, l});
  return context.in_body ? worker::ThreadScheduler::current().reads().read(slot, {i, j, k, l})
                         : read_in_caller(slot, i, j, k, l);
}

[[gnu::noinline]] void assign_in_runtime(Slot slot, Index i, Index j, Index k, Index l,
                                         Bits value) {
  if (library::Deferral* deferral = deferral_of_caller()) deferral->make_room();
  const worker::InRuntime in_runtime;
  if (library::LocalLoop* local = library::LocalLoop::current) [[unlikely]]
    return local->assign(slot, {i, j, k, l}, value);
  if (context.in_body)
    return worker::ThreadScheduler::current().writes().assign(slot, {i, j, k, l}, value);
  in_caller("a write", slot, {i, j, k, l}, {.kind = Kind::kWrite, .operand = value}, false);
}

// Where a body finds an element of an array that it has written in runs. Null if that takes the
// runtime.
[[gnu::always_inline]] inline const std::byte* find_at_hand(workspace::OwnRuns& runs,
                                                            const Point4& index) {
  const workspace::OpenArray& array = runs.array();
  std::uint64_t block = 0;
  std::uint64_t place = 0;
  const auto add = [&](int a) {
    const Axis& axis = array.layout.axes()[a];
    block += axis.block_extent.divide(index[a]) * (a == kMaxRank - 1 ? 1 : axis.block_stride);
    place += static_cast<std::uint64_t>(index[a]) * (a == kMaxRank - 1 ? 1 : axis.element_stride);
    return static_cast<std::uint64_t>(index[a]) < axis.limit;
  };
  if (!add(3) || !add(2) || ((index[0] | index[1]) != 0 && (!add(1) || !add(0))) ||
      !runs.can_find(index))
    return nullptr;
  if (const std::byte* written = runs.find(index)) return written;
  const std::uintptr_t base = context.tables[runs.slot()][block];
  // NOLINTNEXTLINE(performance-no-int-to-ptr): as in Element.
  return base == 0 ? nullptr : reinterpret_cast<std::byte*>(base + place * array.element_size);
}

}  // namespace

Bits read(Slot slot, Index i, Index j, Index k, Index l) {
  if (workspace::OwnRuns* runs = worker::IterationWrites::runs_at_hand(slot))
    if (const std::byte* value = find_at_hand(*runs, {i, j, k, l}))
      return runs->array().load(value, 0);
  return read_in_runtime(slot, i, j, k, l);
}

Bits read_absent(Slot slot, std::uint64_t block, std::uint64_t place) {
  if (library::LocalLoop* local = library::LocalLoop::current) [[unlikely]]
    return local->read_absent(slot, block, place);
  worker::ThreadScheduler& thread = worker::ThreadScheduler::current();
  thread.records().ship_if_scouted(slot, block, place, __builtin_return_address(0));
  const worker::View* view = thread.launch().blocks().view(slot);
  if (view == nullptr) [[unlikely]]
    thread.fibers().refuse_index(view, 0, 0, 0, 0);
  if (Bits value = 0;
      thread.fibers().state().kind == worker::FiberState::Kind::kRecords &&
      thread.records().serve(*view, block, place, __builtin_return_address(0), value))
    return value;
  const worker::InRuntime in_runtime;
  return thread.reads().read_absent(*view, block, place);
}

void assign(Slot slot, Index i, Index j, Index k, Index l, Bits value) {
  workspace::OwnRuns* runs = worker::IterationWrites::runs_at_hand(slot);
  if (runs == nullptr || !runs->extend({i, j, k, l}, value))
    return assign_in_runtime(slot, i, j, k, l, value);
  const int axis = runs->axis();
  context.box.cover(axis, axis == 3 ? l : axis == 2 ? k : axis == 1 ? j : i);
}

void add(Slot slot, Index i, Index j, Index k, Index l, Bits increment) {
  if (context.in_body) return add_in_body(slot, {i, j, k, l}, Write::Kind::kIncrement, increment);
  if (library::Deferral* deferral = deferral_of_caller()) deferral->make_room();
  const worker::InRuntime in_runtime;
  in_caller("an increment", slot, {i, j, k, l}, {.kind = Kind::kFetchAdd, .operand = increment},
            false);
}

void limit(Slot slot, Index i, Index j, Index k, Index l, Write::Kind kind, Bits value) {
  if (context.in_body) return add_in_body(slot, {i, j, k, l}, kind, value);
  Bits found = read(slot, i, j, k, l);
  const ElementType type = library::array_in(library::program("a write"), slot)->spec.type;
  const Bits term = workspace::limit_of(type, workspace::tag_of(kind), value);
  for (Bits expected = ~found; found != expected;) {
    expected = found;
    const Bits limited = workspace::with_limit(type, found, workspace::tag_of(kind), term);
    found = compare_exchange(slot, {i, j, k, l}, expected, limited);
  }
}

void add_wide(Slot slot, Index i, Index j, Index k, Index l, double increment) {
  add_in_body(slot, {i, j, k, l}, Write::Kind::kWideIncrement, to_bits(increment));
}

void refuse_body(const char* cause) {
  resident::Hands::leave_body({resident::Need::kWorkers});
  if (library::LocalLoop* local = library::LocalLoop::current) local->refuse(cause);
  const worker::Team::RuntimeLock turn;
  worker::ThreadScheduler::current().fibers().refuse(cause);
}

static bool put_off_in_step(Slot slot, const Point4& index, const loops::TermInTurn& term) {
  constexpr const char* kWhat = "an increment";
  if (library::Deferral* deferral = deferral_of_caller()) deferral->run_all();
  const worker::InRuntime in_runtime;
  const loops::Arrays::Pointer array = library::array_in(library::program(kWhat), slot);
  const library::Crew::StepLock turn;
  loops::OpenStep* step = library::open_step();
  return step != nullptr && array->layout.contains(index) &&
         step->put_off(array, array->layout.place_of(index), term);
}

bool add_wide_in_step(Slot slot, const Point4& index, double increment) {
  return put_off_in_step(slot, index, {to_bits(increment)});
}

bool add_wide_in_step(Slot slot, const Point4& index, long double increment) {
  const auto most = static_cast<double>(increment);
  const auto rest = static_cast<double>(increment - most);
  return std::isfinite(most) && rest == increment - most &&
         put_off_in_step(slot, index, {.bits = to_bits(most), .is_long = true, .rest = rest});
}

Bits fetch_add(Slot slot, const Point4& index, Bits increment) {
  return in_caller("fetch_add", slot, index, {.kind = Kind::kFetchAdd, .operand = increment}, true);
}

Bits compare_exchange(Slot slot, const Point4& index, Bits expected, Bits desired) {
  return in_caller("compare_exchange", slot, index,
                   {.kind = Kind::kCompareExchange, .operand = desired, .expected = expected},
                   true);
}

void end_iteration() {
  if (library::LocalLoop* local = library::LocalLoop::current) [[unlikely]]
    return local->end_iteration();
  worker::ThreadScheduler::current().fibers().end_iteration();
}

}  // namespace tarn::detail
