// There are two loops. Both compute up to kMostLanes elements of a row at once.
//   - Over elements: the first iteration computes the values, and each iteration assigns its own,
//     which is much the quickest way to write. But a thread is idle while it waits for another
//     node's block.
//   - Over strips: one iteration computes the values and assigns them all. That suits costly values
//     whose inputs lie elsewhere.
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
constexpr Index kMostUnalignedExtent = 512;

struct Assignment {
  static constexpr bool kIsPlain = false;

  Array target;
  Index length = 0;  // Of a row.
  Index width = 0;   // Of a strip.
  Expression expression;

  static Assignment unpacked(const std::byte*& in) {
    return {detail::unpack<Array>(in), detail::unpack<Index>(in), detail::unpack<Index>(in),
            unpack_expression(in)};
  }

  void compute(const Point4& first, Index count, double* values) const {
    Lanes lanes{static_cast<int>(count)};
    for (int a = 0; a < kMaxRank; ++a) lanes.axes[a].first = first[a];
    lanes.axes[kMaxRank - 1].step = 1;
    evaluate(*expression, lanes, values);
    if (target.type() < ElementType::float32) convert(target.type(), {values, values + count});
  }

  // One strip.
  void operator()(Point4 index) const {
    std::array<double, kMostLanes> values;
    index.back() *= width;
    const Index count = std::min(width, length - index.back());
    compute(index, count, values.data());
    target.visit([&]<class T>(const tarn::Array<T, kMaxRank>& typed) {
      for (Index n = 0; n < count; ++n, ++index.back()) typed[index] = static_cast<T>(values[n]);
    });
  }
};

template <class T>
struct AssignOwn {
  static constexpr bool kIsPlain = true;

  tarn::Array<T, kMaxRank> target;
  const double* values = nullptr;
  Index first = 0;

  void operator()(const Point4& index) const {
    target[index] = static_cast<T>(values[index.back() - first]);
  }
};

// The domain is not cyclic, so the row has no gaps.
void run_elements(const void* state, const detail::Row& row) {
  const auto& assignment = *static_cast<const Assignment*>(state);
  std::array<double, kMostLanes> values;
  for (Index done = 0; done < row.count; done += kMostLanes) {
    const detail::Row part{row.first + done, std::min<Index>(kMostLanes, row.count - done)};
    detail::context.index.back() = part.first;
    detail::context.written = 0;
    assignment.compute(Point4(detail::context.index), part.count, values.data());
    assignment.target.visit([&]<class T>(const tarn::Array<T, kMaxRank>& typed) {
      const AssignOwn<T> body{typed, values.data(), part.first};
      detail::run_row<kMaxRank, AssignOwn<T>, void>(&body, part);
    });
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

constexpr detail::Kernel kOverElements = kernel_with(run_elements, true);
constexpr detail::Kernel kOverStrips =
    kernel_with(detail::run_row<kMaxRank, Assignment, void>, false);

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
          if (map.strides[a] != 0 && map.table.empty() && inner[b] != 0)
            grain[a] = std::max<Index>(inner[b] / std::abs(map.strides[a]), 1);
        }
      }
    }
    grains.emplace(node, std::move(grain));
  }
  return grains.at(root);
}

// Strips that read the same blocks share a block of the domain, so they run together on one node.
Domain<kMaxRank> strips_of(const Expression& expression, Index& width) {
  Point4 extents = widened(expression->extents, 1);
  Point4 block = widened(grain_of(expression), 1);
  const Index row = block.back() < kMostLanes / 4 ? kMostLanes : block.back();
  block.back() = (row + kMostLanes - 1) / kMostLanes;
  width = (row + block.back() - 1) / block.back();
  extents.back() = (extents.back() + width - 1) / width;
  Index room = Index{1} << 17;
  for (int a = kMaxRank - 1; a >= 0; --a) {
    block[a] = std::min({block[a] == 0 ? kMostUnalignedExtent : block[a], extents[a], room});
    room /= block[a];
  }
  return Domain<kMaxRank>(extents).distributed(Distribution::block, block);
}

}  // namespace

std::optional<Array> model_for(const Expression& expression, const Shape& extents) {
  for (const Expression& node : nodes_of(expression)) {
    if (node->kind == Node::Kind::kArray && node->extents == extents &&
        node->array.distribution() != Distribution::cyclic)
      return node->array;
  }
  return std::nullopt;
}

void run_loop(const Expression& expression, double cost, const Array& target) {
  Domain<kMaxRank> domain = target.as<double>().domain();
  if (domain.size() == 0) return;
  const Point4 extents = domain.extents();
  const Expression wide = reshaped(expression, {extents.begin(), extents.end()});
  const bool has_strips = cost > kMostCostOfElement && !model_for(expression, target.extents());
  Index width = 0;
  if (has_strips) domain = strips_of(wide, width);
  detail::AnyDomain erased = domain.erased();
  erased.rank = target.rank();
  std::vector<std::byte> packed = detail::packed(target, extents.back(), width);
  std::ranges::copy(pack_expression(wide), std::back_inserter(packed));
  detail::run_loop("computation", {__FILE__, __LINE__}, has_strips ? kOverStrips : kOverElements,
                   erased, std::move(packed));
}

}  // namespace tarn::dynamic
