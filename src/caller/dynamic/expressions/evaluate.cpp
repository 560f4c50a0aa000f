#include "caller/dynamic/expressions/evaluate.hpp"

#include <algorithm>

#include "caller/dynamic/expressions/operations.hpp"
#include "tarn/error.hpp"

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
  const detail::Point4 block = array.domain().erased().block;
  // If the rows follow one another along one axis, as many as lie in a block are found together.
  int down = 0;
  Index stride = block[1] * block[2] * block[3];
  for (; down < 2 && axes[down].down == 0; stride /= block[++down]) {
  }
  const bool is_plane = is_row && axes[down].down == 1 &&
                        std::ranges::count(axes, 0, &Lanes::Axis::down) == kMaxRank - 1;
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
        rows = static_cast<int>(
            std::min<Index>(lanes.rows - row, block[down] - axes[down].first % block[down]));
      for (int r = row; r < row + rows; ++r, from += stride)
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
  const bool varies = std::ranges::any_of(lanes.axes, &Lanes::Axis::varies);
  for (int row = 0; row < lanes.rows; ++row) {
    const auto value_at = [&](int n) {
      Index place = 0;
      for (int a = 0; a < node.rank(); ++a)
        place = place * node.extents[a] + lanes.axes[a].at(n) + lanes.axes[a].down * row;
      return node.values.empty() ? static_cast<double>(place) : node.values[place];
    };
    if (!varies) out = std::fill_n(out, lanes.count, value_at(0));
    for (int n = 0; varies && n < lanes.count; ++n) *out++ = value_at(n);
  }
}

void map_axes(const Node& node, const Lanes& lanes, Lanes& mapped, std::size_t from, double* out);

// Turns the lanes' sums into their indices, if those are sure to be evenly spaced too.
bool map_evenly(const AxisMap& map, const Lanes& lanes, Lanes::Axis& sum) {
  const Index across = sum.step * (lanes.count - 1);
  const Index down = sum.down * (lanes.rows - 1);
  const Index least = sum.first + std::min<Index>(across, 0) + std::min<Index>(down, 0);
  const Index most = least + std::abs(across) + std::abs(down);
  if (least / map.divisor == most / map.divisor) {
    sum.step = sum.down = 0;
  } else if (map.modulus == 0 || map.divisor != 1 || least / map.modulus != most / map.modulus) {
    return false;
  }
  sum.first = map.index_at(sum.first);
  return true;
}

// For an axis whose indices are not evenly spaced.
[[gnu::noinline]] void list_axis(const Node& node, const Lanes& lanes, Lanes& mapped,
                                 std::size_t axis, double* out) {
  const AxisMap& map = node.maps[axis];
  std::array<Index, kMostLanes> listed;
  for (int n = 0; n < lanes.count; ++n) {
    Index sum = map.offset;
    for (int a = 0; a < node.rank(); ++a) sum += map.strides[a] * lanes.axes[a].at(n);
    listed[n] = map.index_at(sum);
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
    if (is_listed || (!map.is_linear() && !map_evenly(map, lanes, sum)))
      return sum.down != 0 ? evaluate_by_rows(node, lanes, out)
                           : list_axis(node, lanes, mapped, axis, out);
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
  with_space(lanes.size(), [&](double* second) {
    evaluate(*node.inputs[1], lanes, second);
    if (node.inputs.size() == 2) return finish(second, nullptr);
    with_space(lanes.size(), [&](double* third) {
      evaluate(*node.inputs[2], lanes, third);
      finish(second, third);
    });
  });
}

[[gnu::noinline]] void evaluate_sharing(const Node& node, const Lanes& lanes, double* out) {
  with_space(lanes.size(), [&](double* values) {
    evaluate(*node.inputs.front(), lanes, values);
    const Lanes::Known known{node.inputs.front().get(), values, lanes.known};
    evaluate(*node.inputs.back(), {lanes.count, lanes.rows, lanes.axes, &known}, out);
  });
}

// Neighbouring rows, or else lanes, that lie in the same input go on together.
[[gnu::noinline]] void evaluate_join(const Node& node, const Lanes& lanes, double* out) {
  const Lanes::Axis& along = lanes.axes[node.axis];
  if (along.varies() && lanes.rows > 1) return evaluate_by_rows(node, lanes, out);
  const bool by_rows = !along.varies();
  const auto index_of = [&](int n) { return by_rows ? along.first + along.down * n : along.at(n); };
  const int parts = by_rows ? lanes.rows : lanes.count;
  for (int first = 0, last = 1; first < parts; first = last++) {
    const auto end = std::ranges::upper_bound(node.ends, index_of(first));
    const Node& input = *node.inputs[end - node.ends.begin()];
    const Index begin = *end - input.extents[node.axis];
    while (along.listed == nullptr && last < parts && index_of(last) >= begin &&
           index_of(last) < *end)
      ++last;
    Lanes part = by_rows ? lanes.some_rows(first, last - first) : lanes.some(first, last - first);
    part.axes[node.axis] = {index_of(first) - begin, along.step, part.rows > 1 ? along.down : 0};
    evaluate(input, part, out + static_cast<Index>(first) * (by_rows ? lanes.count : 1));
  }
}

}  // namespace

void evaluate_by_rows(const Node& node, const Lanes& lanes, double* out) {
  for (int row = 0; row < lanes.rows; ++row, out += lanes.count)
    evaluate(node, lanes.some_rows(row, 1), out);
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
    default:
      throw Error("a scan or a sort has loops of its own, and can't be a part of another");
  }
}

}  // namespace tarn::dynamic
