// Plans the loop over slices that a reduction along axes first tries.
#include "tarn/detail/axes.hpp"

#include "library/launches.hpp"
#include "library/runtime.hpp"

namespace tarn::detail {
namespace {

using layout::divide_up;

constexpr int kLast = kMaxRank - 1;
constexpr Index kSlicesPerNode = 64;  // Enough for its threads, and to hide their waits.

// The blocks along the kept axes, or along the reduced ones.
Lattice blocks_along(const AxisPlan& plan, bool kept) {
  Lattice blocks;
  for (int a = 0; a < kMaxRank; ++a)
    if (plan.is_kept[a] == kept) blocks.count[a] = divide_up(plan.extents[a], plan.block[a]);
  return blocks;
}

// The first index of each strip under a block.
Lattice strips_under(const AxisPlan& plan, const Point4& block) {
  Lattice strips{.step = {1, 1, 1, kStripResults}};
  for (int a = 0; a < kMaxRank; ++a) {
    if (!plan.is_kept[a]) continue;
    strips.first[a] = block[a] * plan.block[a];
    strips.count[a] =
        divide_up(std::min(plan.block[a], plan.extents[a] - strips.first[a]), strips.step[a]);
  }
  return strips;
}

// Of the blocks that a slice reads, the one beside which it runs. Steps of the golden ratio spread
// any run of neighbours evenly over those blocks' nodes.
bool is_home(const AxisPlan& plan, const Point4& block, Index slice) {
  const Lattice kept = blocks_along(plan, true);
  const Lattice reduced = blocks_along(plan, false);
  Index column = 0;
  Index position = 0;
  for (int a = 0; a < kMaxRank; ++a) {
    Index& number = plan.is_kept[a] ? column : position;
    number = number * kept.count[a] * reduced.count[a] + block[a];
  }
  const auto turn =
      static_cast<std::uint64_t>(column * plan.homes + slice * plan.homes / plan.slices);
  constexpr std::uint64_t kGoldenStep = 0x9e3779b97f4a7c15;  // Of 2^64.
  return position == static_cast<Index>(__uint128_t{turn * kGoldenStep} * reduced.size() >> 64);
}

}  // namespace

AxisPlan plan_axes(const AnyDomain& domain, std::span<const int> reduced, const AnyDomain& result) {
  AxisPlan plan{.extents = domain.extents};
  int count = 0;
  bool fits = true;
  for (int axis = 0; axis < domain.rank; ++axis) {
    if (std::ranges::count(reduced, axis) > 0) continue;
    const int wide = kMaxRank - domain.rank + axis;
    plan.kept.at(count) = wide;
    plan.is_kept.at(wide) = true;
    fits = fits && count < result.rank &&
           result.extents.at(kMaxRank - result.rank + count) == domain.extents.at(wide);
    ++count;
  }
  if (!fits)
    throw Error(
        "reduce along axes needs different axes from 0 up to the domain's rank, and a result whose "
        "extents are those of the other axes");
  return plan;
}

bool run_slices(SourceLine source, const Kernel& kernel, const AnyDomain& domain, AxisPlan plan,
                const std::vector<std::byte>& packed) {
  const std::string what = fmt::format("reduce at {}:{}", source.file, source.line);
  loops::Program& program = library::program(what);
  const auto planned = loops::layout_for(program, domain);
  if (!planned.ok() || planned->distribution == Distribution::cyclic ||
      Lattice{.count = domain.extents}.size() <= 0)
    return false;

  // The loop has a block for each of the domain's, on the same node.
  catalog::LayoutSpec spec = *planned;
  plan.block = spec.block;
  const Index columns = blocks_along(plan, true).size();
  plan.slices =
      std::min(divide_up(kSlicesPerNode * spec.shares, columns), strips_under(plan, {}).size());
  plan.homes = std::min(divide_up(spec.shares, columns), plan.slices);
  spec.block = {1, 1, 1, plan.slices};
  for (int a = 0; a < kMaxRank; ++a)
    spec.extents[a] = divide_up(plan.extents[a], plan.block[a]) * spec.block[a];

  std::vector<std::byte> state = detail::packed(plan);
  state.insert(state.end(), packed.begin(), packed.end());
  const layout::Layout iterations(spec);
  try {
    library::run(what, program, {},
                 {loops::Operation::Loop{spec}, library::job_for(kernel, std::move(state))},
                 &iterations);
  } catch (const OutcomeUnknown&) {
    throw;
  } catch (const Conflict&) {
    throw;
  } catch (const Error&) {
    return false;
  }
  return true;
}

std::vector<Lattice> strips_of(const AxisPlan& plan, const Point4& iteration) {
  Point4 block = iteration;
  block[kLast] /= plan.slices;
  const Index slice = iteration[kLast] % plan.slices;
  if (!is_home(plan, block, slice)) return {};
  const Lattice all = strips_under(plan, block);
  const Index end = std::min((block[kLast] + 1) * plan.block[kLast], plan.extents[kLast]);
  std::vector<Lattice> strips;
  for (Index k = all.size() * slice / plan.slices; k < all.size() * (slice + 1) / plan.slices;
       ++k) {
    Lattice strip{all.at(k), plan.extents};
    for (int a = 0; a < kMaxRank; ++a)
      if (plan.is_kept[a])
        strip.count[a] = a == kLast ? std::min(kStripResults, end - strip.first[a]) : 1;
    strips.push_back(strip);
  }
  return strips;
}

}  // namespace tarn::detail
