// Which indices each iteration of a reduction along axes covers.
#include "caller/library/axis_plans.hpp"

#include "base/layout/layout.hpp"

namespace tarn::library {

using detail::AxisPlan;
using detail::kStripResults;
using detail::Lattice;
using detail::Point4;
using layout::divide_up;

Lattice blocks_along(const AxisPlan& plan, bool kept) {
  Lattice blocks;
  for (int a = 0; a < kMaxRank; ++a)
    if (plan.is_kept[a] == kept) blocks.count[a] = divide_up(plan.extents[a], plan.block[a]);
  return blocks;
}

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

}  // namespace tarn::library

namespace tarn::detail {
namespace {

using library::blocks_along;
using library::strips_under;

constexpr int kLast = kMaxRank - 1;

Point4 block_of(const AxisPlan& plan, Point4 iteration) {
  iteration[kLast] /= plan.parts;
  return iteration;
}

// A block's row-major position along the kept axes, or along the reduced ones.
Index position_of(const AxisPlan& plan, const Point4& block, bool kept) {
  const Lattice blocks = blocks_along(plan, kept);
  Index position = 0;
  for (int a = 0; a < kMaxRank; ++a)
    if (plan.is_kept[a] == kept) position = position * blocks.count[a] + block[a];
  return position;
}

// Of the blocks that a slice reads, the one beside which it runs. Steps of the golden ratio spread
// any run of neighbours evenly over those blocks' nodes.
bool is_home(const AxisPlan& plan, const Point4& block, Index slice) {
  const auto turn = static_cast<std::uint64_t>(position_of(plan, block, true) * plan.homes +
                                               slice * plan.homes / plan.parts);
  constexpr std::uint64_t kGoldenStep = 0x9e3779b97f4a7c15;  // Of 2^64.
  return position_of(plan, block, false) ==
         static_cast<Index>(__uint128_t{turn * kGoldenStep} * blocks_along(plan, false).size() >>
                            64);
}

// Some of the strips under a block. Along the reduced axes they span `span`.
std::vector<Lattice> strips_of(const AxisPlan& plan, const Point4& block, Index begin, Index end,
                               const Lattice& span) {
  const Lattice all = strips_under(plan, block);
  const Index row_end = std::min((block[kLast] + 1) * plan.block[kLast], plan.extents[kLast]);
  std::vector<Lattice> strips;
  for (Index k = begin; k < std::min(end, all.size()); ++k) {
    const Point4 first = all.at(k);
    Lattice& strip = strips.emplace_back(span);
    for (int a = 0; a < kMaxRank; ++a) {
      if (!plan.is_kept[a]) continue;
      strip.first[a] = first[a];
      strip.count[a] = a == kLast ? std::min(kStripResults, row_end - first[a]) : 1;
    }
  }
  return strips;
}

}  // namespace

Point4 AxisPlan::result_of(const Point4& index) const {
  Point4 result{};
  for (int a = kLast, next = kLast; a >= 0; --a)
    if (is_kept[a]) result[next--] = index[a];
  return result;
}

Lattice AxisPlan::line_of(const Point4& result) const {
  Lattice line{.count = extents};
  for (int a = kLast, next = kLast; a >= 0; --a) {
    if (!is_kept[a]) continue;
    line.first[a] = result[next--];
    line.count[a] = 1;
  }
  return line;
}

Index AxisPlan::place_in_line(const Point4& index) const {
  Index place = 0;
  for (int a = 0; a < kMaxRank; ++a)
    if (!is_kept[a]) place = place * extents[a] + index[a];
  return place;
}

// Lines that differ along an axis before the first reduced one follow each other.
std::size_t AxisPlan::open_line_of(const Point4& index) const {
  Index number = 0;
  bool interleaved = false;
  for (int a = 0; a < kMaxRank; ++a) {
    interleaved |= !is_kept[a] && extents[a] > 1;
    if (interleaved && is_kept[a]) number = number * extents[a] + index[a];
  }
  return number;
}

std::vector<Lattice> AxisPlan::slice(const Point4& iteration) const {
  const Point4 at = block_of(*this, iteration);
  const Index part = iteration[kLast] % parts;
  if (!is_home(*this, at, part)) return {};
  const Index all = strips_under(*this, at).size();
  return strips_of(*this, at, all * part / parts, all * (part + 1) / parts, {.count = extents});
}

Lattice AxisPlan::indices_of(const Point4& which_block) const {
  Lattice span;
  for (int a = 0; a < kMaxRank; ++a) {
    span.first[a] = which_block[a] * block[a];
    span.count[a] = std::min(block[a], extents[a] - span.first[a]);
  }
  return span;
}

std::vector<Lattice> AxisPlan::bundle(const Point4& iteration) const {
  const Point4 at = block_of(*this, iteration);
  const Index part = iteration[kLast] % parts;
  const Index count = library::strips_in_bundle(*this);
  return strips_of(*this, at, part * count, (part + 1) * count, indices_of(at));
}

Index AxisPlan::number_of_bundle(const Point4& iteration) const {
  return position_of(*this, block_of(*this, iteration), true) * parts + iteration[kLast] % parts;
}

}  // namespace tarn::detail
