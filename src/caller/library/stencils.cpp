// The entry points of the stencil form and of tarn::lanes.
#include "caller/library/launches.hpp"
#include "caller/library/runtime.hpp"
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
    if (k > 0 && array == swept)
      return fault(Code::kInvalid,
                   "\"{}\" is both swept and an input. The body's first argument gives it already",
                   name);
  }
  if (stencil.sweeps < 0 || std::ranges::min(stencil.radius) < 0 ||
      std::ranges::max(stencil.radius) > kLargestRadius)
    return fault(Code::kInvalid,
                 "the number of sweeps can't be negative, and a radius must be from 0 to {}",
                 kLargestRadius);
  return {};
}

}  // namespace

void run_stencil(SourceLine source, const Kernel& kernel, const AnyStencil& stencil,
                 std::vector<std::byte> packed) {
  const std::string what = fmt::format("stencil at {}:{}", source.file, source.line);
  loops::Program& program = library::program(what);
  library::check(what, check(program, stencil));
  const loops::Arrays::Pointer swept = library::array_in(program, stencil.arrays.front());
  if (swept->layout.size() == 0 || stencil.sweeps == 0) return;

  stencil_form::Pass pass{stencil.arrays, stencil.radius, stencil.edges};
  pass.depth = best_depth(swept->layout, pass, swept->element_size, stencil.sweeps,
                          program.connection->worker_memory_bytes());
  const loops::Operation::Loop loop{swept->spec.layout, pass, stencil.sweeps};
  library::run(what, program, {}, {loop, library::job_for(kernel, std::move(packed))},
               &swept->layout);
}

std::byte* lane_space(const LaneKernel& kernel) {
  return worker::ThreadScheduler::current().lanes().space(kernel);
}
const std::byte* run_in_lane() { return worker::ThreadScheduler::current().lanes().join(); }

}  // namespace tarn::detail
