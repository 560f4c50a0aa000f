// Chooses what a loop over a box runs over.
#include "tarn/box_loops.hpp"

#include "caller/library/launches.hpp"
#include "caller/library/runtime.hpp"
#include "caller/library/steps.hpp"

namespace tarn::detail {
namespace {

// About so many iterations that do nothing cost as much as one whose write is not in place.
constexpr Index kMostIdlePerIteration = 64;
constexpr Index kFarthestCorner = Index{1} << 62;

std::string name_of_forall(SourceLine source) {
  return fmt::format("forall at {}:{}", source.file, source.line);
}

catalog::LayoutSpec layout_of_box(const std::string& what, int rank, const Box<kMaxRank>& box) {
  if (std::ranges::max(box.first) > kFarthestCorner ||
      std::ranges::min(box.first) < -kFarthestCorner)
    throw Error(what + " failed: the box's first index is beyond 2^62");
  return library::checked(
      what, loops::layout_for(library::program(what), {.rank = rank, .extents = box.extents}));
}

}  // namespace

std::optional<AnyDomain> domain_around(SourceLine source, int rank, const Box<kMaxRank>& box) {
  const std::string what = name_of_forall(source);
  Index most = layout::Layout(layout_of_box(what, rank, box)).size() * kMostIdlePerIteration;
  std::optional<AnyDomain> best;
  for (const catalog::LayoutSpec& spec : library::program(what).arrays.layouts()) {
    const Index size = Lattice{.count = spec.extents}.size();
    if (spec.rank != rank || size >= most || !layout::Layout(spec).contains(box)) continue;
    best = {rank, spec.distribution, spec.extents, spec.block};
    most = size;
  }
  return best;
}

void run_shifted(SourceLine source, const Kernel& kernel, int rank, const Box<kMaxRank>& box,
                 std::vector<std::byte> packed) {
  const std::string what = name_of_forall(source);
  const catalog::LayoutSpec spec = layout_of_box(what, rank, box);
  library::finish_saves_unless_in_step();
  if (Lattice{.count = box.extents}.size() == 0) return;
  loops::Operation loop = library::loop_over(spec, kernel, std::move(packed));
  loop.what = what;
  std::get<loops::Operation::Loop>(loop.kind).origin = box.first;
  library::run(what, library::program(what), {}, {loop});
}

}  // namespace tarn::detail
