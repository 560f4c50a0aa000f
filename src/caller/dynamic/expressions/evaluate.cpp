#include "caller/dynamic/expressions/evaluate.hpp"

#include <algorithm>

#include "caller/dynamic/expressions/operations.hpp"

namespace tarn::dynamic {
namespace {

// These are kept out of line so that each frame has only the buffers that it needs.

template <class T>
[[gnu::noinline]] void read_array(const Node& node, const Lanes& lanes, double* out) {
  detail::begin_version<detail::Version::kGeneral>();
  const auto array = node.array.as<T>();
  std::array<Lanes::Axis, kMaxRank> axes{};
  std::copy_n(lanes.axes.begin(), node.rank(), axes.end() - node.rank());
  const auto [i, j, k, l] = axes;
  const int count = lanes.count;
  const bool is_row = !i.varies() && !j.varies() && !k.varies() && l.step == 1;
  const Index block = array.domain().erased().block.back();
  for (int n = 0; n < count;) {
    auto element = array(i.at(n), j.at(n), k.at(n), l.at(n));
    const T* row = is_row ? element.address() : nullptr;
    if (row == nullptr) {
      out[n++] = static_cast<double>(+std::move(element));
      continue;
    }
    const auto length = static_cast<int>(std::min<Index>(count - n, block - l.at(n) % block));
    std::transform(row, row + length, out + n, [](T value) { return static_cast<double>(value); });
    n += length;
  }
  if constexpr (std::is_integral_v<T> && sizeof(T) == 8) convert(node.type, {out, out + count});
}

void read_values(const Node& node, const Lanes& lanes, double* out) {
  if (node.values.size() == 1) return void(std::fill_n(out, lanes.count, node.values.front()));
  for (int n = 0; n < lanes.count; ++n) {
    Index place = 0;
    for (int a = 0; a < node.rank(); ++a) place = place * node.extents[a] + lanes.axes[a].at(n);
    out[n] = node.values[place];
  }
}

void map_axes(const Node& node, const Lanes& lanes, Lanes& mapped, std::size_t from, double* out);

// For an axis whose indices are not evenly spaced.
[[gnu::noinline]] void list_axis(const Node& node, const Lanes& lanes, Lanes& mapped,
                                 std::size_t axis, double* out) {
  const AxisMap& map = node.maps[axis];
  std::array<Index, kMostLanes> listed;
  for (int n = 0; n < lanes.count; ++n) {
    Index sum = map.offset;
    for (int a = 0; a < node.rank(); ++a) sum += map.strides[a] * lanes.axes[a].at(n);
    listed[n] = map.table.empty() ? sum : map.table[sum];
  }
  mapped.axes[axis] = {.listed = listed.data()};
  map_axes(node, lanes, mapped, axis + 1, out);
}

void map_axes(const Node& node, const Lanes& lanes, Lanes& mapped, std::size_t from, double* out) {
  for (std::size_t axis = from; axis < node.maps.size(); ++axis) {
    const AxisMap& map = node.maps[axis];
    Lanes::Axis sum{.first = map.offset};
    for (int a = 0; a < node.rank(); ++a) {
      if (map.strides[a] == 0) continue;
      if (lanes.axes[a].listed != nullptr) return list_axis(node, lanes, mapped, axis, out);
      sum.first += map.strides[a] * lanes.axes[a].first;
      sum.step += map.strides[a] * lanes.axes[a].step;
    }
    if (!map.table.empty()) {
      if (sum.varies()) return list_axis(node, lanes, mapped, axis, out);
      sum.first = map.table[sum.first];
    }
    mapped.axes[axis] = sum;
  }
  evaluate(*node.inputs.front(), mapped, out);
}

[[gnu::noinline]] void evaluate_view(const Node& node, const Lanes& lanes, double* out) {
  Lanes mapped{lanes.count};
  map_axes(node, lanes, mapped, 0, out);
}

[[gnu::noinline]] void evaluate_operation(const Node& node, const Lanes& lanes, double* out) {
  std::array<std::array<double, kMostLanes>, 2> others;
  evaluate(*node.inputs.front(), lanes, out);
  for (std::size_t k = 1; k < node.inputs.size(); ++k)
    evaluate(*node.inputs[k], lanes, others[k - 1].data());
  operate(node.operation, node.type, {out, out + lanes.count}, others[0].data(), others[1].data());
}

[[gnu::noinline]] void evaluate_sharing(const Node& node, const Lanes& lanes, double* out) {
  std::array<double, kMostLanes> values;
  evaluate(*node.inputs.front(), lanes, values.data());
  const Lanes::Known known{node.inputs.front().get(), values.data(), lanes.known};
  evaluate(*node.inputs.back(), {lanes.count, lanes.axes, &known}, out);
}

// Neighbouring lanes that lie in the same input go on together.
[[gnu::noinline]] void evaluate_join(const Node& node, const Lanes& lanes, double* out) {
  const Lanes::Axis& along = lanes.axes[node.axis];
  for (int first = 0; first < lanes.count;) {
    const auto end = std::ranges::upper_bound(node.ends, along.at(first));
    const Node& input = *node.inputs[end - node.ends.begin()];
    const Index begin = *end - input.extents[node.axis];
    int last = along.varies() ? first + 1 : lanes.count;
    while (along.listed == nullptr && last < lanes.count && along.at(last) >= begin &&
           along.at(last) < *end)
      ++last;
    Lanes part = lanes.some(first, last - first);
    part.axes[node.axis] = {along.at(first) - begin, along.step};
    evaluate(input, part, out + first);
    first = last;
  }
}

}  // namespace

void evaluate(const Node& node, const Lanes& lanes, double* out) {
  for (const Lanes::Known* known = lanes.known; known != nullptr; known = known->next)
    if (known->node == &node) return void(std::copy_n(known->values, lanes.count, out));
  switch (node.kind) {
    case Node::Kind::kSharing:
      return evaluate_sharing(node, lanes, out);
    case Node::Kind::kArray:
      return with_element_type(node.type, [&]<class T>(T) { read_array<T>(node, lanes, out); });
    case Node::Kind::kValues:
      return read_values(node, lanes, out);
    case Node::Kind::kView:
      return evaluate_view(node, lanes, out);
    case Node::Kind::kOperation:
      return evaluate_operation(node, lanes, out);
    case Node::Kind::kJoin:
      return evaluate_join(node, lanes, out);
    case Node::Kind::kReduction:
      return evaluate_reduction(node, lanes, out);
  }
}

}  // namespace tarn::dynamic
