#include "caller/dynamic/expressions/memory_order.hpp"

#include <algorithm>
#include <cstdlib>
#include <optional>

namespace tarn::dynamic {
namespace {

constexpr Index kBufferTerms = 8192;  // NumPy's np.getbufsize().

// Whether axis `a` lies inside axis `b`: it does if it does in every layout that has both. None if
// no layout has.
std::optional<bool> lies_inside(int a, int b, const std::vector<Shape>& layouts) {
  std::optional<bool> answer;
  for (const Shape& strides : layouts) {
    if (strides[a] != 0 && strides[b] != 0)
      answer = answer.value_or(true) && std::abs(strides[a]) < std::abs(strides[b]);
  }
  return answer;
}

// The order in which NumPy goes through arrays of these layouts together, from the fastest axis.
std::vector<int> fastest_first(int rank, const std::vector<Shape>& layouts) {
  std::vector<int> order;
  for (int a = rank - 1; a >= 0; --a) {
    auto place = order.end();
    for (auto other = order.end(); other != order.begin();) {
      const std::optional<bool> is_inside = lies_inside(a, *--other, layouts);
      if (is_inside == false) break;
      if (is_inside) place = other;
    }
    order.insert(place, a);
  }
  return order;
}

// The layout of a new array that is made from these.
Shape dense(const Shape& extents, const std::vector<Shape>& layouts) {
  Shape strides(extents.size());
  std::uint64_t stride = 1;  // An empty array's other extents may be vast.
  for (const int a : fastest_first(static_cast<int>(extents.size()), layouts)) {
    if (extents[a] > 1) strides[a] = static_cast<Index>(stride);
    stride *= extents[a];
  }
  return strides;
}

// A copy has the axes along which its original is repeated innermost.
Shape copy_of(const Node& node) {
  Shape keys = node.strides;
  for (Index& key : keys) key = std::abs(key) + 1;
  return dense(node.extents, {keys});
}

// `runs` are the lengths of the stretches that the row is made of, from the innermost. NumPy copies
// several to its buffer, but since 2.3 only whole ones, and only if there are several.
Rows rows_of(const Shape& runs, bool is_before_2_3) {
  const Index terms = count_of(runs);
  if (is_before_2_3) return {terms, std::min(terms, kBufferTerms)};
  Index core = 1;
  for (const Index run : runs) {
    if (core == 1 && run > kBufferTerms) return {run, run};
    if (core * run > kBufferTerms) return {core * run, kBufferTerms / core * core};
    core *= run;
  }
  return {terms, terms};
}

}  // namespace

Shape strides_of_view(const Node& input, const Shape& extents, const std::vector<AxisMap>& maps) {
  Shape strides(extents.size());
  for (int from = 0; from < input.rank(); ++from) {
    if (!maps[from].is_linear()) return dense(extents, {});
    for (std::size_t a = 0; a < extents.size(); ++a)
      if (extents[a] > 1) strides[a] += maps[from].strides[a] * input.strides[from];
  }
  return strides;
}

Shape strides_in_numpy(const Node& node) {
  if (node.kind == Node::Kind::kView)
    return strides_of_view(*node.inputs.front(), node.extents, node.maps);
  if (node.values.size() == 1) return Shape(node.rank());
  std::vector<Shape> layouts;
  layouts.reserve(node.inputs.size());
  for (const Expression& input : node.inputs) layouts.push_back(input->strides);
  return dense(node.extents, layouts);
}

Summing summing_of(const Node& input, const std::vector<int>& axes, const Folding& folding) {
  // To skip NaN, it works on a copy.
  const Shape strides = folding.skips_nan ? copy_of(input) : input.strides;
  Summing summing;
  Shape runs;
  bool is_in_row = true;
  Index next_stride = 0;
  for (const int a : fastest_first(input.rank(), {strides})) {
    const bool is_reduced = std::ranges::count(axes, a) > 0;
    if (is_reduced) summing.axes.insert(summing.axes.begin(), a);
    if (input.extents[a] <= 1 || !(is_in_row &= is_reduced)) continue;
    if (runs.empty() || strides[a] != next_stride) runs.push_back(1);
    runs.back() *= input.extents[a];
    next_stride = strides[a] * input.extents[a];
  }
  summing.rows = rows_of(runs, folding.is_before_numpy_2_3);
  summing.dense_rows = rows_of({count_of(runs)}, folding.is_before_numpy_2_3);
  return summing;
}

}  // namespace tarn::dynamic
