// There are two loops. Both are over the result's elements, so they run beside an input that has
// the same map.
//   - By rows: a row's first iteration computes its values, and each iteration assigns its own,
//     which is much the quickest way to write. But a thread is idle while it waits for another
//     node's block.
//   - By tiles: the iteration at a tile's corner computes its values and assigns them all. That
//     suits costly values, for which many blocks are read.
#include "caller/dynamic/expressions/loop.hpp"

#include <algorithm>
#include <map>

#include "caller/dynamic/expressions/evaluate.hpp"
#include "caller/dynamic/expressions/operations.hpp"
#include "tarn/loops.hpp"

namespace tarn::dynamic {
namespace {

using detail::Point4;

constexpr double kMostCostOfElement = 64;
constexpr Index kEnoughTiles = 256;

struct Assignment {
  Array target;
  Index height = 1;  // Of a tile.
  Index width = 1;
  Expression expression;

  static Assignment unpacked(const std::byte*& in) {
    return {detail::unpack<Array>(in), detail::unpack<Index>(in), detail::unpack<Index>(in),
            unpack_expression(in)};
  }

  void compute(const Point4& first, Index rows, Index count, double* values,
               bool converts = true) const {
    Lanes lanes{static_cast<int>(count), static_cast<int>(rows)};
    for (int a = 0; a < kMaxRank; ++a) lanes.axes[a].first = first[a];
    lanes.axes[2].down = rows > 1 ? 1 : 0;
    lanes.axes[3].step = 1;
    evaluate(*expression, lanes, values);
    if (converts && target.type() < ElementType::float32)
      convert(target.type(), {values, values + lanes.size()});
  }

  [[gnu::noinline]] void assign_tile(const Point4& corner) const {
    const Index rows = std::min(height, expression->extents[2] - corner[2]);
    const Index count = std::min(width, expression->extents[3] - corner[3]);
    with_space(count * rows, [&](double* values) {
      compute(corner, rows, count, values);
      target.visit([&]<class T>(const tarn::Array<T, kMaxRank>& typed) {
        for (Index k = corner[2]; k < corner[2] + rows; ++k)
          for (Index l = corner[3]; l < corner[3] + count; ++l)
            typed(corner[0], corner[1], k, l) = static_cast<T>(*values++);
      });
    });
  }

  void operator()(const Point4& index) const {
    if (index[2] % height == 0 && index[3] % width == 0) assign_tile(index);
  }
};

template <class T>
struct AssignOwn {
  tarn::Array<T, kMaxRank> target;
  const double* values = nullptr;
  Index first = 0;

  void operator()(const Point4& index) const {
    target[index] = static_cast<T>(values[index.back() - first]);
  }
};

struct Count : AssignOwn<Index> {
  void operator()(const Point4& index) const {
    if (const double bin = values[index.back() - first]; bin >= 0)
      ++target(0, 0, 0, static_cast<Index>(bin));
  }
};

// The domain is not cyclic, so the row has no gaps.
template <bool kCounts>
void run_elements(const void* state, const detail::Row& row) {
  const auto& assignment = *static_cast<const Assignment*>(state);
  std::array<double, kMostLanes> values;
  for (Index done = 0; done < row.count; done += kMostLanes) {
    const detail::Row part{row.first + done, std::min<Index>(kMostLanes, row.count - done)};
    detail::context.index.back() = part.first;
    detail::context.written = 0;
    assignment.compute(Point4(detail::context.index), 1, part.count, values.data(), !kCounts);
    const auto run = [&]<class Body>(const Body& body) {
      detail::run_row<kMaxRank, Body, void>(&body, part);
    };
    if constexpr (!kCounts) {
      assignment.target.visit([&]<class T>(const tarn::Array<T, kMaxRank>& typed) {
        run(AssignOwn<T>{typed, values.data(), part.first});
      });
    } else if (std::any_of(values.begin(), values.begin() + part.count,
                           [](double bin) { return bin >= 0; })) {
      run(Count{{assignment.target.as<Index>(), values.data(), part.first}});
    }
  }
}

constexpr detail::Kernel kernel_with(void (*run_row)(const void*, const detail::Row&),
                                     bool by_rows) {
  return {.load = detail::load<Assignment>,
          .unload = detail::unload<Assignment>,
          .run_row = run_row,
          .has_long_iterations = true,
          .works_by_rows = by_rows};
}

constexpr detail::Kernel kByRows = kernel_with(run_elements<false>, true);
constexpr detail::Kernel kCounting = kernel_with(run_elements<true>, true);
constexpr detail::Kernel kByTiles = kernel_with(detail::run_row<kMaxRank, Assignment, void>, false);

// Along each axis, how many neighbouring elements read the same blocks, or 0 if that is not known.
Shape grain_of(const Expression& root) {
  std::map<Expression, Shape> grains;
  for (const Expression& node : nodes_of(root)) {
    Shape grain = node->kind == Node::Kind::kArray ? node->array.block() : Shape(node->rank());
    for (const Expression& input : node->inputs) {
      const Shape& inner = grains.at(input);
      for (int a = 0; a < node->rank(); ++a) {
        if (node->kind != Node::Kind::kView && grain[a] == 0) grain[a] = inner[a];
        for (std::size_t b = 0; b < node->maps.size(); ++b) {
          const AxisMap& map = node->maps[b];
          if (map.strides[a] != 0 && map.is_linear() && inner[b] != 0)
            grain[a] = std::max<Index>(inner[b] / std::abs(map.strides[a]), 1);
        }
      }
    }
    grains.emplace(node, std::move(grain));
  }
  return grains.at(root);
}

// The longest equal parts of `whole` that are at most `most` long.
Index part_of(Index whole, Index most) {
  const Index parts = (whole + most - 1) / most;
  return (whole + parts - 1) / parts;
}

void launch(const detail::Kernel& kernel, const detail::AnyDomain& domain,
            const Expression& expression, const Array& target) {
  const Expression wide = reshaped(expression, {domain.extents.begin(), domain.extents.end()});
  const auto [height, width] = tile_for(wide);
  std::vector<std::byte> packed = detail::packed(target, height, width);
  std::ranges::copy(pack_expression(wide), std::back_inserter(packed));
  detail::run_loop("computation", {__FILE__, __LINE__}, kernel, domain, std::move(packed));
}

}  // namespace

bool crosses_thin_blocks(const Node& reduction, const Expression& terms) {
  const Shape grain = grain_of(terms);
  for (int a = reduction.rank(); a < terms->rank(); ++a)
    if (grain[a] == 1 && terms->extents[a] > 1) return count_of(reduction.extents) > 1;
  return false;
}

std::pair<Index, Index> tile_for(const Expression& expression) {
  const Shape grain = grain_of(expression);
  const Index width =
      std::min(grain[3] < kMostLanes / 4 ? kMostLanes : part_of(grain[3], kMostLanes),
               expression->extents[3]);
  const Index size = std::min<Index>(count_of(expression->extents) / kEnoughTiles, kMostInTile);
  const Index most = std::max<Index>(size / width, 1);
  return {grain[2] == 0 ? most : part_of(grain[2], most), width};
}

std::optional<Array> model_for(const Expression& expression, const Shape& extents) {
  for (const Expression& node : nodes_of(expression)) {
    if (node->kind == Node::Kind::kArray && node->extents == extents &&
        node->array.distribution() != Distribution::cyclic)
      return node->array;
  }
  return std::nullopt;
}

void run_loop(const Expression& expression, double cost, const Array& target) {
  if (count_of(target.extents()) == 0) return;
  const bool has_tiles = cost > kMostCostOfElement && !model_for(expression, target.extents());
  launch(has_tiles ? kByTiles : kByRows, target.erased().domain, expression, target);
}

void run_counting(const Expression& expression, const Array& target) {
  run_loop(filled(target.extents(), 0), 1, target);
  const std::optional<Array> model = model_for(expression, expression->extents);
  launch(kCounting,
         model ? model->erased().domain : domain_of(expression->extents, Distribution::block, {}),
         expression, target);
}

}  // namespace tarn::dynamic
