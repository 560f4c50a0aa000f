// Each loop takes every line a stretch further, from the totals that the last loop stored. An
// iteration does a tile of lines.
#include "caller/dynamic/expressions/scan.hpp"

#include <algorithm>

#include "caller/dynamic/expressions/evaluate.hpp"
#include "caller/dynamic/expressions/loop.hpp"
#include "caller/dynamic/expressions/operations.hpp"
#include "tarn/loops.hpp"

namespace tarn::dynamic {
namespace {

using detail::Point4;

// An iteration's writes are held until it ends.
constexpr Index kMostWrites = Index{1} << 16;

struct Stretch {
  Array target;
  Point4 tile;
  int axis = 0;
  Fold fold = Fold::kSum;
  Index first = 0;
  Index end = 0;
  Expression terms;
  Expression totals;  // The target's values.

  static Stretch unpacked(const std::byte*& in) {
    return {detail::unpack<Array>(in), detail::unpack<Point4>(in), detail::unpack<int>(in),
            detail::unpack<Fold>(in),  detail::unpack<Index>(in),  detail::unpack<Index>(in),
            unpack_expression(in),     unpack_expression(in)};
  }

  // The tile at `corner`, up to `limit` along the axis.
  Lanes lanes_at(const Point4& corner, Index limit) const {
    const auto extent = [&](int a) {
      return static_cast<int>(
          std::min(tile[a], (a == axis ? limit : terms->extents[a]) - corner[a]));
    };
    Lanes lanes{extent(3), extent(2)};
    for (int a = 0; a < kMaxRank; ++a) lanes.axes[a].first = corner[a];
    lanes.axes[2].down = lanes.rows > 1 ? 1 : 0;
    lanes.axes[3].step = 1;
    return lanes;
  }

  // Replaces a tile's terms with their totals. `latest` has one for each line.
  void accumulate(const Lanes& lanes, double* latest, double* values) const {
    const int across = axis == 3 ? 0 : 1;
    const int down = axis == 2 ? 0 : axis == 3 ? 1 : lanes.count;
    for (int row = 0; row < lanes.rows; ++row) {
      for (int n = 0; n < lanes.count; ++n, ++values) {
        double& total = latest[row * down + n * across];
        *values = total = fold == Fold::kSum ? total + *values : total * *values;
      }
    }
  }

  void assign(const Point4& corner, const Lanes& lanes, const double* values) const {
    target.visit([&]<class T>(const tarn::Array<T, kMaxRank>& typed) {
      for (Index k = corner[2]; k < corner[2] + lanes.rows; ++k)
        for (Index l = corner[3]; l < corner[3] + lanes.count; ++l)
          typed(corner[0], corner[1], k, l) = static_cast<T>(*values++);
    });
  }

  void operator()(const Point4& place) const {
    Point4 corner;
    std::ranges::transform(place, tile, corner.begin(), std::multiplies());
    const Index size = tile[2] * tile[3];
    with_space<2>(size, [&](double* latest) {
      // Adding to -0 changes no term's sign.
      std::fill_n(latest, size, fold == Fold::kSum ? -0.0 : 1.0);
      corner[axis] = first - 1;
      if (first > 0) evaluate(*totals, lanes_at(corner, first), latest);
      double* values = latest + size;
      for (corner[axis] = first; corner[axis] < end; corner[axis] += tile[axis]) {
        const Lanes lanes = lanes_at(corner, end);
        evaluate(*terms, lanes, values);
        accumulate(lanes, latest, values);
        convert(target.type(), {values, values + lanes.size()});
        assign(corner, lanes, values);
      }
    });
  }
};

constexpr detail::Kernel kStretch{.load = detail::load<Stretch>,
                                  .unload = detail::unload<Stretch>,
                                  .run_row = detail::run_row<kMaxRank, Stretch, void>,
                                  .has_long_iterations = true};

}  // namespace

void run_scan(const Node& scan, const Array& target, const Checkpoint& checkpoint) {
  const Point4 extents = target.as<double>().domain().extents();
  const Shape wide(extents.begin(), extents.end());
  const int axis = scan.axis + kMaxRank - scan.rank();
  const Expression terms = reshaped(scan.inputs.front(), wide);
  const auto [height, width] = tile_for(terms);
  const Point4 tile{1, 1, std::min(height, extents[2]), width};
  const Index length = kMostWrites / (tile[2] * tile[3]) * tile[axis];

  Shape tiles(kMaxRank, 1);
  for (int a = 0; a < kMaxRank; ++a)
    if (a != axis) tiles[a] = (extents[a] + tile[a] - 1) / tile[a];
  const detail::AnyDomain domain = domain_of(tiles, Distribution::block, Shape(kMaxRank, 1));
  for (Index first = 0; first < extents[axis]; first += length) {
    checkpoint();
    std::vector<std::byte> packed = detail::packed(target, tile, axis, scan.folding.fold, first,
                                                   std::min(first + length, extents[axis]));
    for (const Expression& part : {terms, reshaped(expression_of(target), wide)})
      std::ranges::copy(pack_expression(part), std::back_inserter(packed));
    detail::run_loop("running total", {__FILE__, __LINE__}, kStretch, domain, std::move(packed));
  }
}

}  // namespace tarn::dynamic
