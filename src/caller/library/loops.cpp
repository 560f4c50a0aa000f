// The entry points of forall, reduce and on.
#include "caller/library/deferral.hpp"
#include "caller/library/launches.hpp"
#include "caller/library/local_loop.hpp"
#include "caller/library/report.hpp"
#include "caller/library/resident_loops.hpp"
#include "caller/library/runtime.hpp"
#include "caller/library/steps.hpp"
#include "process_state/globals/heap.hpp"
#include "tarn/later.hpp"
#include "worker/execute/thread_scheduler.hpp"

namespace tarn::detail {
namespace {

using library::checked;
using library::job_for;
using library::run;

// Each costs a loop some microseconds, and a wrong guess costs it a try.
constexpr std::size_t kMostArraysAlwaysCovered = 64;

// Outside a step, a loop has a snapshot of its own, which need hold only what it touches.
std::vector<worker::Partial> run_alone(const std::string& what, loops::Program& program,
                                       const loops::Operation& operation,
                                       const layout::Layout& layout) {
  const loops::Footprints::Loop loop{operation.job.kernel, layout.spec().extents};
  loops::Reach reach{.when_wrong = [&] { program.footprints.note_miss(loop); }};
  // What a serial loop prints would show twice after a wrong guess.
  if (!program.serial_kernels.has(loop.first)) {
    if (program.arrays.count() > kMostArraysAlwaysCovered && program.footprints.is_trusted(loop))
      reach.likely = program.arrays.handles_in(operation.job.packed.bytes());
    reach.groups = program.footprints.guess(loop);
  }
  const Time began = program.connection->loop().now();
  const auto note_run = [&](loops::OpenStep&, const worker::Outcome& outcome) {
    const auto arrays =
        reach.likely ? program.arrays.census(*reach.likely) : program.arrays.census();
    program.footprints.note_run(loop, outcome,
                                program.arrays.in_last_tier(arrays, *program.connection->map()),
                                program.connection->loop().now() - began);
    return Status{};
  };
  return run(what, program, reach, {operation, note_run});
}
using worker::ThreadScheduler;

std::vector<std::byte> first_of(std::vector<worker::Partial> partials) {
  return partials.empty() ? std::vector<std::byte>{} : std::move(partials.front().bytes);
}

std::string name_of_loop(const char* verb, SourceLine source) {
  const globals::heap::Untracked untracked;
  if (!library::users_line().empty()) return fmt::format("{}{}", verb, library::users_line());
  return fmt::format("{} at {}:{}", verb, source.file, source.line);
}

void launch_loop(const std::string& what, loops::Program& program, const layout::Layout& layout,
                 loops::Operation operation, bool at_once,
                 std::function<void(std::vector<std::byte>)> take) {
  auto take_first = [take = std::move(take)](std::vector<worker::Partial> partials) {
    take(first_of(std::move(partials)));
  };
  library::Deferral* const deferral = library::Deferral::open();
  if (deferral == nullptr) {
    return take_first(library::open_step() != nullptr
                          ? run(what, program, {}, {operation})
                          : run_alone(what, program, operation, layout));
  }
  deferral->add_loop({.kernel = operation.job.kernel,
                      .bytes = operation.job.packed.size(),
                      .loop = std::move(operation),
                      .take = std::move(take_first)},
                     at_once);
}

// In a deferred step, `take` may be called after this has returned, unless it `is_awaited`.
void start_loop(const char* verb, SourceLine source, const Kernel& kernel, const AnyDomain& domain,
                std::vector<std::byte> packed, bool is_awaited,
                std::function<void(std::vector<std::byte>)> take) {
  const std::string what = name_of_loop(verb, source);
  loops::Program& program = library::program(what);
  library::finish_saves_unless_in_step();
  const layout::Layout layout(checked(what, loops::layout_for(program, domain)));
  if (layout.size() == 0) return take({});
  const auto launch = [&] {
    loops::Operation operation = library::loop_over(layout.spec(), kernel, std::move(packed));
    operation.what = name_of_loop(verb, source);
    // A user's operator runs in the program too, and must find the state of this call there.
    launch_loop(what, program, layout, std::move(operation), is_awaited || kernel.ordered,
                std::move(take));
  };
  if (auto partial = library::run_here_or(program, {what, kernel, domain.extents, packed}, launch))
    take(std::move(*partial));
}

}  // namespace

std::vector<std::byte> run_loop(const char* verb, SourceLine source, const Kernel& kernel,
                                const AnyDomain& domain, std::vector<std::byte> packed) {
  if (kernel.merge == nullptr) {
    start_loop(verb, source, kernel, domain, std::move(packed), false, [](const auto&) {});
    return {};
  }
  std::vector<std::byte> partial;
  start_loop(verb, source, kernel, domain, std::move(packed), true,
             [&](std::vector<std::byte> bytes) { partial = std::move(bytes); });
  library::await_deferred();
  return partial;
}

void run_loop_later(SourceLine source, const Kernel& kernel, const AnyDomain& domain,
                    std::vector<std::byte> packed, TakePartial take) {
  start_loop("reduce", source, kernel, domain, std::move(packed), false, std::move(take));
}

void await_deferred() {
  library::program("Later::get");
  library::await_deferred();
}

std::vector<std::byte> run_call(const Kernel& kernel, const Anchor& anchor,
                                std::vector<std::byte> packed) {
  const std::string what = fmt::format("on at {}:{}", anchor.source.file, anchor.source.line);
  loops::Program& program = library::program(what);
  const loops::Arrays::Pointer array = library::array_in(program, anchor.slot);
  if (!array->layout.contains(anchor.index))
    library::raise(what, {Code::kInvalid, array->out_of_bounds(anchor.index)});
  const BlockNumber block = array->layout.place_of(anchor.index).block;
  const loops::Arrays::Pointer placed = program.in_last_tier(array);
  const GroupId group = placed->layout.group_of(block);
  const loops::Operation operation{
      .kind = loops::Operation::OnCall{group, array->shape.bytes(), placed->layout.slice_of(block)},
      .job = job_for(kernel, std::move(packed)),
      .answering = &kernel};
  return std::move(run(what, program, {.groups = std::set{group}}, {operation}).at(0).bytes);
}

std::byte* place_call(const Kernel& kernel, const Anchor& anchor, std::size_t packed_size) {
  if (library::LocalLoop* local = library::LocalLoop::current) [[unlikely]] {
    local->place_call(anchor);
    return nullptr;
  }
  if (worker::Team::member() != nullptr) [[unlikely]] {
    const worker::InRuntime in_runtime;
    ThreadScheduler::current().fibers().check_may_wait();
    ThreadScheduler::current().fibers().checked_view(anchor.slot, anchor.index);
    return nullptr;
  }
  return ThreadScheduler::current().calls().place_call(kernel, anchor, packed_size,
                                                       __builtin_return_address(0));
}
const std::byte* ship_call() {
  std::optional<ambient::Kept> kept(std::in_place);
  const std::byte* result = ThreadScheduler::current().calls().ship_call();
  const int left = errno;
  kept.reset();
  if (worker::MathError::is_one(left)) errno = left;
  return result;
}
void examine_window() {
  ThreadScheduler::current().windows().examine_window(__builtin_return_address(0));
}
void leave_window() { ThreadScheduler::current().windows().leave_window(); }
void end_call() {
  if (library::LocalLoop::current != nullptr || worker::Team::member() != nullptr) [[unlikely]]
    return;
  const ambient::Kept kept;
  ThreadScheduler::current().meter().end_call();
}
void fail_call() {
  if (library::LocalLoop* local = library::LocalLoop::current) [[unlikely]]
    return local->fail_with_current_exception();
  const worker::Team::RuntimeLock turn;
  ThreadScheduler::current().fibers().fail_with_current_exception();
}
std::byte* result_space(std::size_t size) {
  if (library::LocalLoop* local = library::LocalLoop::current) [[unlikely]]
    return local->result_space(size);
  return ThreadScheduler::current().calls().result_space(size);
}

}  // namespace tarn::detail
