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
  auto& [i, j, k, l] = axes;
  const int count = lanes.count;
  const bool is_row = !i.varies() && !j.varies() && !k.varies() && l.step == 1;
  const bool is_plane = is_row && i.down == 0 && j.down == 0 && k.down == 1 && l.down == 0;
  const detail::Point4 block = array.domain().erased().block;
  for (int row = 0, rows = 1; row < lanes.rows; row += rows) {
    rows = 1;
    for (int n = 0; n < count;) {
      auto element = array(i.at(n), j.at(n), k.at(n), l.at(n));
      const T* from = is_row ? element.address() : nullptr;
      if (from == nullptr) {
        out[row * count + n++] = static_cast<double>(+std::move(element));
        continue;
      }
      const auto length =
          static_cast<int>(std::min<Index>(count - n, block[3] - l.at(n) % block[3]));
      if (is_plane && length == count)
        rows = static_cast<int>(std::min<Index>(lanes.rows - row, block[2] - k.first % block[2]));
      for (int r = row; r < row + rows; ++r, from += block[3])
        std::transform(from, from + length, out + r * count + n,
                       [](T value) { return static_cast<double>(value); });
      n += length;
    }
    for (Lanes::Axis& axis : axes) axis.first += axis.down * rows;
  }
  if constexpr (std::is_integral_v<T> && sizeof(T) == 8)
    convert(node.type, {out, out + lanes.size()});
}

void read_values(const Node& node, const Lanes& lanes, double* out) {
  if (node.values.size() == 1) return void(std::fill_n(out, lanes.size(), node.values.front()));
  if (lanes.rows > 1) return evaluate_by_rows(node, lanes, out);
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
    bool is_listed = false;
    for (int a = 0; a < node.rank(); ++a) {
      if (map.strides[a] == 0) continue;
      is_listed |= lanes.axes[a].listed != nullptr;
      sum.first += map.strides[a] * lanes.axes[a].first;
      sum.step += map.strides[a] * lanes.axes[a].step;
      sum.down += map.strides[a] * lanes.axes[a].down;
    }
    if (is_listed || !map.table.empty()) {
      if (sum.down != 0) return evaluate_by_rows(node, lanes, out);
      if (is_listed || sum.varies()) return list_axis(node, lanes, mapped, axis, out);
      sum.first = map.table[sum.first];
    }
    mapped.axes[axis] = sum;
  }
  evaluate(*node.inputs.front(), mapped, out);
}

[[gnu::noinline]] void evaluate_view(const Node& node, const Lanes& lanes, double* out) {
  Lanes mapped{lanes.count, lanes.rows};
  map_axes(node, lanes, mapped, 0, out);
}

[[gnu::noinline]] void evaluate_operation(const Node& node, const Lanes& lanes, double* out) {
  const auto finish = [&](const double* second, const double* third) {
    operate(node.operation, node.type, {out, out + lanes.size()}, second, third);
  };
  evaluate(*node.inputs[0], lanes, out);
  if (node.inputs.size() == 1) return finish(nullptr, nullptr);
  with_space(lanes, [&](double* second) {
    evaluate(*node.inputs[1], lanes, second);
    if (node.inputs.size() == 2) return finish(second, nullptr);
    with_space(lanes, [&](double* third) {
      evaluate(*node.inputs[2], lanes, third);
      finish(second, third);
    });
  });
}

[[gnu::noinline]] void evaluate_sharing(const Node& node, const Lanes& lanes, double* out) {
  with_space(lanes, [&](double* values) {
    evaluate(*node.inputs.front(), lanes, values);
    const Lanes::Known known{node.inputs.front().get(), values, lanes.known};
    evaluate(*node.inputs.back(), {lanes.count, lanes.rows, lanes.axes, &known}, out);
  });
}

// Neighbouring lanes that lie in the same input go on together.
[[gnu::noinline]] void evaluate_join(const Node& node, const Lanes& lanes, double* out) {
  const Lanes::Axis& along = lanes.axes[node.axis];
  if (along.down != 0 || (along.varies() && lanes.rows > 1))
    return evaluate_by_rows(node, lanes, out);
  for (int first = 0; first < lanes.count;) {
    const auto end = std::ranges::upper_bound(node.ends, along.at(first));
    const Node& input = *node.inputs[end - node.ends.begin()];
    const Index begin = *end - input.extents[node.axis];
    int last = along.varies() ? first + 1 : lanes.count;
    while (along.listed == nullptr && last < lanes.count && along.at(last) >= begin &&
           along.at(last) < *end)
      ++last;
    Lanes part = lanes.some(first, last - first);
    part.rows = lanes.rows;
    part.axes[node.axis] = {along.at(first) - begin, along.step};
    evaluate(input, part, out + first);
    first = last;
  }
}

}  // namespace

void evaluate_by_rows(const Node& node, const Lanes& lanes, double* out) {
  for (int row = 0; row < lanes.rows; ++row, out += lanes.count)
    evaluate(node, lanes.row(row), out);
}

void evaluate(const Node& node, const Lanes& lanes, double* out) {
  for (const Lanes::Known* known = lanes.known; known != nullptr; known = known->next)
    if (known->node == &node) return void(std::copy_n(known->values, lanes.size(), out));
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
