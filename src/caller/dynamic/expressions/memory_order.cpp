#include "caller/dynamic/expressions/memory_order.hpp"

#include <algorithm>
#include <cmath>
#include <limits>

namespace tarn::dynamic {
namespace {

std::vector<int> row_major(const Node& node) {
  std::vector<int> order;
  for (int a = 0; a < node.rank(); ++a)
    if (node.extents[a] > 1) order.push_back(a);
  return order;
}

// NumPy makes an axis that is indexed by a list the outermost.
std::vector<int> order_of_view(const Node& view) {
  const Node& input = *view.inputs.front();
  std::vector<double> strides(view.rank());
  double stride = 1;
  for (auto inner = input.order.rbegin(); inner != input.order.rend(); ++inner) {
    const AxisMap& map = view.maps[*inner];
    for (int a = 0; a < view.rank(); ++a) {
      if (map.strides[a] == 0) continue;
      strides[a] += map.table.empty() ? std::abs(static_cast<double>(map.strides[a])) * stride
                                      : std::numeric_limits<double>::infinity();
    }
    stride *= static_cast<double>(input.extents[*inner]);
  }
  std::vector<int> order = row_major(view);
  std::erase_if(order, [&](int a) { return strides[a] == 0; });
  std::ranges::stable_sort(order, std::greater(), [&](int a) { return strides[a]; });
  return order;
}

bool keeps(const std::vector<int>& order, const std::vector<int>& part) {
  auto next = order.begin();
  return std::ranges::all_of(
      part, [&](int a) { return (next = std::find(next, order.end(), a)) != order.end(); });
}

// Inputs that disagree give a result in row-major order.
std::vector<int> order_of_inputs(const Node& node) {
  for (const Expression& one : node.inputs) {
    const auto agrees = [&](const Expression& other) { return keeps(one->order, other->order); };
    if (std::ranges::all_of(node.inputs, agrees) && one->order.size() == row_major(node).size())
      return one->order;
  }
  return row_major(node);
}

}  // namespace

std::vector<int> memory_order_of(const Node& node) {
  switch (node.kind) {
    case Node::Kind::kArray:
      return row_major(node);
    case Node::Kind::kValues:
      return node.values.size() > 1 ? row_major(node) : std::vector<int>{};
    case Node::Kind::kView:
      return order_of_view(node);
    case Node::Kind::kReduction: {
      std::vector<int> order = node.inputs.front()->order;
      std::erase_if(order, [&](int a) { return a >= node.rank(); });
      return order;
    }
    default:
      return order_of_inputs(node);
  }
}

}  // namespace tarn::dynamic
