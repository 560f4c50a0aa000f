// The entry points of the stencil form and of tarn::lanes.
#include "caller/library/crew.hpp"
#include "caller/library/deferral.hpp"
#include "caller/library/element_sweep.hpp"
#include "caller/library/launches.hpp"
#include "caller/library/local_loop.hpp"
#include "caller/library/purity.hpp"
#include "caller/library/resident_loops.hpp"
#include "caller/library/runtime.hpp"
#include "caller/library/steps.hpp"
#include "worker/execute/thread_scheduler.hpp"
#include "worker/stencil/plan.hpp"

namespace tarn::detail {
namespace {

Status check(loops::Program& program, const AnyStencil& stencil) {
  const loops::Arrays::Pointer swept = library::array_in(program, stencil.arrays.front());
  for (std::size_t k = 0; k < stencil.arrays.size(); ++k) {
    const loops::Arrays::Pointer array = library::array_in(program, stencil.arrays[k]);
    const std::string& name = array->spec.name;
    if (array->layout.is_cyclic())
      return fault(Code::kInvalid,
                   "\"{}\" has the cyclic distribution, in which no neighbours lie together. Use "
                   "forall, or another distribution",
                   name);
    if (array->spec.layout.extents != swept->spec.layout.extents)
      return fault(Code::kInvalid, R"("{}" does not have the extents of "{}")", name,
                   swept->spec.name);
    const auto earlier = std::span(stencil.arrays).first(std::min(k, stencil.swept));
    if (std::ranges::count(earlier, stencil.arrays[k]) > 0)
      return fault(Code::kInvalid, "\"{}\" is {}. An earlier argument of the body gives it already",
                   name, k < stencil.swept ? "swept twice" : "both swept and an input");
  }
  if (stencil.sweeps < 0 || std::ranges::min(stencil.radius) < 0 ||
      std::ranges::max(stencil.radius) > kLargestRadius)
    return fault(Code::kInvalid,
                 "the number of sweeps can't be negative, and a radius must be from 0 to {}",
                 kLargestRadius);
  return {};
}

// One stencil, and the ways to sweep it.
struct Sweeps {
  loops::Program& program;
  const Kernel& by_tiles;
  const Kernel& by_elements;
  const AnyStencil& stencil;
  const std::vector<std::byte>& packed;
  const loops::KnownArray& swept;
  const ambient::Settings settings = library::capture_settings();  // Before the runtime sets errno.

  stencil_form::Pass pass() const {
    return {.arrays = stencil.arrays,
            .radius = stencil.radius,
            .edges = stencil.edges,
            .swept = static_cast<std::uint32_t>(stencil.swept)};
  }
  bool must_be_serial() const {
    return program.serial_kernels.has(worker::address_of(by_elements));
  }
  // A tile writes whole blocks of every swept array, at their home.
  bool has_tiles() const {
    return !must_be_serial() &&
           std::ranges::all_of(std::span(stencil.arrays).first(stencil.swept), [this](Slot slot) {
             return library::array_in(program, slot)->spec.layout == swept.spec.layout;
           });
  }

  loops::Operation one_by_elements() const {
    library::ElementSweep sweep{
        worker::address_of(by_tiles), pass(), {}, swept.spec.layout.extents, packed};
    for (const Slot slot : stencil.arrays)
      sweep.types.push_back(library::array_in(program, slot)->spec.type);
    return {.kind = loops::Operation::Loop{swept.spec.layout},
            .job = library::job_for(by_elements, sweep.packed(), settings),
            .repeats_itself = library::repeats_itself(by_tiles, packed),
            .has_sequel = stencil.sweeps > 1};
  }

  loops::Operation by_tiles_for(Index sweeps) const {
    stencil_form::Pass deep = pass();
    deep.depth = best_depth(swept.layout, deep, swept.element_size, sweeps,
                            program.connection->worker_memory_bytes());
    loops::Operation operation{loops::Operation::Loop{swept.spec.layout, deep, sweeps},
                               library::job_for(by_tiles, packed, settings)};
    operation.repeats_itself = library::repeats_itself(by_tiles, packed);
    operation.has_sequel = sweeps == 1 && stencil.sweeps > 1;
    operation.serial_substitute = worker::address_of(by_elements);
    return operation;
  }

  // A tile that stalls may need a global that an earlier index sets, as only a loop can find out.
  bool has_lost_tiles(const library::LoopTry& loop, const Status& status) const {
    return status.code == Code::kBodyFailed && (must_be_serial() || loop.has_stalled_tile());
  }

  Status sweep_once(library::LoopTry& loop) const {
    if (has_tiles()) {
      Status status = loop.run({by_tiles_for(1), {}, [this] { return one_by_elements(); }});
      if (!has_lost_tiles(loop, status)) return status;
    }
    return loop.run({one_by_elements()});
  }

  // After an initialiser or a stall, sweeps go one at a time until the one that it belongs to is
  // found. A stall is most often the first's.
  Status sweep_all(library::LoopTry& loop) const {
    bool may_go_deep = true;
    for (Index left = stencil.sweeps; left > 0; --left) {
      bool has_stalled = false;
      if (may_go_deep && left > 1 && has_tiles()) {
        Status status = loop.run({by_tiles_for(left)});
        if (status.code != Code::kInitialises && !has_lost_tiles(loop, status)) return status;
        has_stalled = loop.has_stalled_tile();
      }
      const int rehearsals = loop.rehearsals();
      const Duration patience = program.longest_iteration;
      Status status = has_stalled ? loop.run({one_by_elements()}) : sweep_once(loop);
      if (!status.ok()) return status;
      may_go_deep = loop.rehearsals() > rehearsals || program.longest_iteration.load() != patience;
    }
    return {};
  }
};

// Null on a thread that has fibers to gather calls from.
worker::LoneLane* lone_lane() {
  if (library::LocalLoop* local = library::LocalLoop::current)
    return library::Crew::member() != nullptr ? &library::Crew::member()->lane : &local->lane();
  return worker::Team::member() != nullptr ? &worker::Team::member()->lane : nullptr;
}

}  // namespace

void run_stencil(SourceLine source, const Kernel& by_tiles, const Kernel& by_elements,
                 const AnyStencil& stencil, const std::vector<std::byte>& packed) {
  const std::string what = fmt::format("stencil at {}:{}", source.file, source.line);
  loops::Program& program = library::program(what);
  library::finish_saves_unless_in_step();
  library::check(what, check(program, stencil));
  const loops::Arrays::Pointer swept = library::array_in(program, stencil.arrays.front());
  if (swept->layout.size() == 0 || stencil.sweeps == 0) return;
  if (library::Deferral* deferral = library::Deferral::open())
    return deferral->add_loop(
        {.run = [=, &by_tiles,
                 &by_elements] { run_stencil(source, by_tiles, by_elements, stencil, packed); },
         .kernel = worker::address_of(by_tiles),
         .bytes = packed.size()});

  library::run_here_or(
      program, {what, by_tiles, swept->spec.layout.extents, packed, &stencil}, [&] {
        const Sweeps sweeps{program, by_tiles, by_elements, stencil, packed, *swept};
        library::run_as_one(what, program, {},
                            [&](library::LoopTry& loop) { return sweeps.sweep_all(loop); });
      });
}

void refuse_reach() { refuse_body(stencil_form::kBeyondRadius); }

std::byte* lane_space(const LaneKernel& kernel) {
  if (worker::LoneLane* lane = lone_lane()) [[unlikely]]
    return lane->space(kernel);
  return worker::ThreadScheduler::current().lanes().space(kernel);
}
const std::byte* run_in_lane() {
  if (worker::LoneLane* lane = lone_lane()) [[unlikely]]
    return lane->run();
  return worker::ThreadScheduler::current().lanes().join();
}

}  // namespace tarn::detail
