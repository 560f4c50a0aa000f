// The entry points of the stencil form and of tarn::lanes.
#include "caller/library/element_sweep.hpp"
#include "caller/library/launches.hpp"
#include "caller/library/local_loop.hpp"
#include "caller/library/runtime.hpp"
#include "caller/library/steps.hpp"
#include "tarn/step.hpp"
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
    if (k < stencil.swept && array->spec.layout != swept->spec.layout)
      return fault(
          Code::kInvalid,
          R"("{0}" is not laid out like "{1}", with which it is swept. Copy it to an array )"
          R"(that is created over the domain() of "{1}")",
          name, swept->spec.name);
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
  const std::string& what;
  loops::Program& program;
  const Kernel& by_tiles;
  const Kernel& by_elements;
  const AnyStencil& stencil;
  const std::vector<std::byte>& packed;
  const loops::KnownArray& swept;

  stencil_form::Pass pass() const {
    return {.arrays = stencil.arrays,
            .radius = stencil.radius,
            .edges = stencil.edges,
            .swept = static_cast<std::uint32_t>(stencil.swept)};
  }
  bool must_be_serial() const {
    return program.serial_kernels.has(worker::address_of(by_elements));
  }

  loops::Operation one_by_elements() const {
    library::ElementSweep sweep{
        worker::address_of(by_tiles), pass(), {}, swept.spec.layout.extents, packed};
    for (const Slot slot : stencil.arrays)
      sweep.element_sizes.push_back(library::array_in(program, slot)->element_size);
    return library::loop_over(swept.spec.layout, by_elements, sweep.packed());
  }

  // False, with nothing written, if the body must be rehearsed first, or be serial.
  bool try_tiles(Index sweeps) const {
    if (must_be_serial()) return false;
    stencil_form::Pass deep = pass();
    deep.depth = best_depth(swept.layout, deep, swept.element_size, sweeps,
                            program.connection->worker_memory_bytes());
    loops::Operation operation{loops::Operation::Loop{swept.spec.layout, deep, sweeps},
                               library::job_for(by_tiles, packed)};
    operation.serial_substitute = worker::address_of(by_elements);
    try {
      library::run(what, program, {}, std::move(operation), &swept.layout);
      return true;
    } catch (const library::NeedsRehearsal&) {
      return false;
    } catch (const OutcomeUnknown&) {
      throw;
    } catch (const Error&) {
      if (must_be_serial()) return false;
      throw;
    }
  }

  // Only the sweep that first reaches an initialiser is rehearsed.
  void one_at_a_time() const {
    for (Index left = stencil.sweeps; left > 0;) {
      if (try_tiles(1)) {
        --left;
      } else if (must_be_serial()) {
        library::run(what, program, {}, one_by_elements(), &swept.layout);
        --left;
      } else if (!library::rehearse(what, program, one_by_elements(), swept.layout)) {
        --left;
      } else if (try_tiles(left)) {
        return;
      }
    }
  }
};

}  // namespace

void run_stencil(SourceLine source, const Kernel& by_tiles, const Kernel& by_elements,
                 const AnyStencil& stencil, const std::vector<std::byte>& packed) {
  const std::string what = fmt::format("stencil at {}:{}", source.file, source.line);
  loops::Program& program = library::program(what);
  library::check(what, check(program, stencil));
  const loops::Arrays::Pointer swept = library::array_in(program, stencil.arrays.front());
  if (swept->layout.size() == 0 || stencil.sweeps == 0) return;

  const Sweeps sweeps{what, program, by_tiles, by_elements, stencil, packed, *swept};
  if (sweeps.try_tiles(stencil.sweeps)) return;
  while (true) {
    try {
      step([&] { sweeps.one_at_a_time(); });
      return;
    } catch (const Conflict&) {
      if (library::open_step() != nullptr) throw;
    }
  }
}

std::byte* lane_space(const LaneKernel& kernel) {
  if (library::LocalLoop* local = library::LocalLoop::current) [[unlikely]]
    return local->lane_space(kernel);
  return worker::ThreadScheduler::current().lanes().space(kernel);
}
const std::byte* run_in_lane() {
  if (library::LocalLoop* local = library::LocalLoop::current) [[unlikely]]
    return local->run_in_lane();
  return worker::ThreadScheduler::current().lanes().join();
}

}  // namespace tarn::detail
