#include "caller/dynamic/expressions/expression.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <set>

#include "caller/dynamic/expressions/memory_order.hpp"
#include "caller/dynamic/expressions/operations.hpp"
#include "tarn/detail/pack.hpp"
#include "tarn/error.hpp"

namespace tarn::dynamic {
namespace {

using enum Node::Kind;

void require(bool condition, const char* message) {
  if (!condition) throw Error(message);
}

bool is(const Node& node, std::string_view operation, std::size_t inputs = 1) {
  return node.kind == kOperation && node.operation == operation_named(operation, inputs);
}

// xarray pads the windows of a least or greatest integer with the limits of its type. Such a
// reduction fails if it comes to one, and so it alone may read them.
bool has_rounded_integers(const Node& node) {
  if (node.kind == kValues) {
    return node.type < ElementType::float32 &&
           std::ranges::any_of(node.values, [](double value) { return std::abs(value) >= 0x1p53; });
  }
  if (node.kind == kView || node.kind == kJoin || is(node, "where", 3))
    return std::ranges::any_of(node.inputs, &Node::has_rounded_integers);
  const Fold fold = node.folding.fold;
  if (node.kind != kReduction || (fold != Fold::kMin && fold != Fold::kMax))
    for (const Expression& input : node.inputs) require_exact(*input);
  return false;
}

// A formula may be far deeper than the stack, so this does not recurse.
void destroy(Node* node) {
  std::vector<Expression> left = std::move(node->inputs);
  delete node;
  while (!left.empty()) {
    const Expression next = std::move(left.back());
    left.pop_back();
    // While its inputs are held here, they outlive it.
    if (next.use_count() == 1) left.insert(left.end(), next->inputs.begin(), next->inputs.end());
  }
}

Expression made(Node node) {
  require(node.rank() <= kMaxAxes, "a computation on the cluster may have at most 8 axes");
  count_of(node.extents);
  if (node.strides.empty()) node.strides = strides_in_numpy(node);
  node.has_rounded_integers = has_rounded_integers(node);
  return {new Node(std::move(node)), destroy};
}

bool stays_inside(const AxisMap& map, const Shape& extents, Index limit) {
  Index least = map.offset;
  Index most = map.offset;
  for (std::size_t a = 0; a < extents.size(); ++a)
    (map.strides[a] < 0 ? least : most) += map.strides[a] * (extents[a] - 1);
  if (map.modulus != 0) return least >= 0 && map.divisor > 0 && map.modulus == limit;
  return least >= 0 && most < (map.table.empty() ? limit : std::ssize(map.table)) &&
         std::ranges::all_of(map.table, [&](Index index) { return index >= 0 && index < limit; });
}

// `inner`, as a map from the indices that `outer` takes. That is linear.
AxisMap composed(const AxisMap& inner, const std::vector<AxisMap>& outer, std::size_t rank) {
  AxisMap map{inner.offset, Shape(rank), inner.table, inner.divisor, inner.modulus};
  for (std::size_t a = 0; a < outer.size(); ++a) {
    map.offset += inner.strides[a] * outer[a].offset;
    for (std::size_t b = 0; b < rank; ++b) map.strides[b] += inner.strides[a] * outer[a].strides[b];
  }
  return map;
}

bool is_identity(const std::vector<AxisMap>& maps, const Shape& extents) {
  for (std::size_t a = 0; a < maps.size(); ++a) {
    if (maps[a].offset != 0 || !maps[a].is_linear()) return false;
    for (std::size_t b = 0; b < extents.size(); ++b)
      if (extents[b] != 1 && maps[a].strides[b] != (a == b ? 1 : 0)) return false;
  }
  return true;
}

template <class AnyNode>
auto plain_fields(AnyNode& node) {
  auto& [fold, skips_nan, parameter, between, is_old, adding, is_part] = node.folding;
  return std::tie(node.kind, node.type, node.extents, node.values, node.operation, node.axis,
                  node.ends, node.rows.terms, node.rows.piece, node.dense_rows.terms,
                  node.dense_rows.piece, fold, skips_nan, parameter, between, is_old, adding,
                  is_part);
}

using PackedMaps = std::vector<std::tuple<Index, Shape, Shape, Index, Index>>;

PackedMaps maps_of(const Node& node) {
  PackedMaps maps;
  for (const AxisMap& map : node.maps)
    maps.emplace_back(map.offset, map.strides, map.table, map.divisor, map.modulus);
  return maps;
}

}  // namespace

Index Node::terms() const {
  const Shape& all = inputs.front()->extents;
  return std::accumulate(all.begin() + rank(), all.end(), Index{1}, std::multiplies());
}

Expression expression_of(const Array& array) {
  return made({.kind = kArray, .type = array.type(), .extents = array.extents(), .array = array});
}

Expression expression_of(ElementType type, Shape extents, std::vector<double> values) {
  require(count_of(extents) == std::ssize(values), "the values do not fit their extents");
  return made(
      {.kind = kValues, .type = type, .extents = std::move(extents), .values = std::move(values)});
}

Expression view(const Expression& input, Shape extents, std::vector<AxisMap> maps) {
  require(std::ssize(maps) == input->rank(), "a view needs a map for each axis of its input");
  for (int a = 0; a < input->rank(); ++a) {
    require(maps[a].strides.size() == extents.size() &&
                (count_of(extents) == 0 || stays_inside(maps[a], extents, input->extents[a])),
            "a view reaches outside its input");
  }
  if (input->values.size() == 1)
    return made({.type = input->type, .extents = std::move(extents), .values = input->values});
  Shape strides = strides_of_view(*input, extents, maps);
  Expression base = input;
  if (input->kind == kView &&
      std::ranges::all_of(maps, [](const AxisMap& map) { return map.is_linear(); })) {
    std::vector<AxisMap> through;
    for (const AxisMap& inner : input->maps)
      through.push_back(composed(inner, maps, extents.size()));
    maps = std::move(through);
    base = input->inputs.front();
  }
  if (extents == base->extents && is_identity(maps, extents))
    return laid_out(base, std::move(strides));
  return made({.kind = kView,
               .type = base->type,
               .extents = std::move(extents),
               .inputs = {base},
               .maps = std::move(maps),
               .strides = std::move(strides)});
}

Expression laid_out(const Expression& input, Shape strides) {
  require(std::ssize(strides) == input->rank(), "a layout needs a stride for each axis");
  for (int a = 0; a < input->rank(); ++a)
    if (input->extents[a] <= 1) strides[a] = 0;
  if (strides == input->strides) return input;
  Node other = *input;
  other.strides = std::move(strides);
  return made(std::move(other));
}

Expression apply(std::string_view operation, ElementType type, std::vector<Expression> inputs) {
  const int number = operation_named(operation, inputs.size());
  Shape extents = inputs.front()->extents;
  for (const Expression& input : inputs)
    require(input->extents == extents, "an operation's inputs must have equal extents");
  // xarray writes these for each term of a sum or count, and each has an operation of its own.
  const Node& first = *inputs.front();
  if (operation == "logical_not" && is(first, "isnan"))
    return apply("is_number", type, first.inputs);
  if (operation == "where" && is(first, "is_number") && first.inputs.front() == inputs[1])
    return apply("fill_nan", type, {inputs[1], inputs[2]});
  if (operation == "where" && is(first, "isnan") && first.inputs.front() == inputs[2])
    return apply("fill_nan", type, {inputs[2], inputs[1]});
  return made({.kind = kOperation,
               .type = type,
               .extents = std::move(extents),
               .inputs = std::move(inputs),
               .operation = number});
}

Expression join(std::vector<Expression> inputs, int axis) {
  require(!inputs.empty() && axis >= 0 && axis < inputs.front()->rank(), "there is no such axis");
  if (inputs.size() == 1) return inputs.front();
  Node node{.kind = kJoin, .type = inputs[0]->type, .extents = inputs[0]->extents, .axis = axis};
  Index end = 0;
  for (const Expression& input : inputs) {
    if (input->rank() == node.rank()) node.extents[axis] = input->extents[axis];
    require(input->extents == node.extents && input->type == node.type,
            "arrays that are joined must have one type, and equal extents along their other axes");
    node.ends.push_back(end += input->extents[axis]);
  }
  node.extents[axis] = end;
  node.inputs = std::move(inputs);
  return made(std::move(node));
}

Expression reduction(const Expression& input, const std::vector<int>& axes, const Folding& folding,
                     ElementType type) {
  std::vector<int> order;
  for (int a = 0; a < input->rank(); ++a)
    if (std::ranges::count(axes, a) == 0) order.push_back(a);
  const auto kept = std::ssize(order);
  order.insert(order.end(), axes.begin(), axes.end());
  require(std::ssize(order) == input->rank(), "an axis to reduce is repeated, or does not exist");
  require(folding.fold != Fold::kQuantile || (folding.parameter >= 0 && folding.parameter <= 1),
          "a quantile must be from 0 to 1");
  const Summing summing = summing_of(*input, axes, folding);
  const bool rounds = folding.fold == Fold::kSum || folding.fold == Fold::kProduct ||
                      folding.fold == Fold::kMean || folding.fold == Fold::kVariance;
  if (rounds && folding.adding == Adding::kAsSum)
    std::ranges::copy(summing.axes, order.begin() + kept);
  Shape extents;
  std::vector<int> places(order.size());
  for (const int a : order) {
    places[a] = static_cast<int>(extents.size());
    extents.push_back(input->extents[a]);
  }
  return made({.kind = kReduction,
               .type = type,
               .extents = {extents.begin(), extents.begin() + kept},
               .inputs = {arranged(input, extents, places)},
               .folding = folding,
               .rows = summing.rows,
               .dense_rows = summing.dense_rows});
}

Expression scan(const Expression& input, int axis, Fold fold) {
  require(axis >= 0 && axis < input->rank(), "there is no such axis");
  require(input->rank() <= kMaxRank, "a scan may have at most 4 axes");
  require(fold == Fold::kSum || fold == Fold::kProduct, "a scan adds or multiplies");
  return made(
      {.kind = kScan,
       .type = input->type < ElementType::float32 ? ElementType::int64 : ElementType::float64,
       .extents = input->extents,
       .inputs = {input},
       .axis = axis,
       .folding = {fold}});
}

Expression sorted(const Expression& input, int axis, bool gives_positions) {
  require(axis >= 0 && axis < input->rank() && input->rank() <= kMaxRank, "there is no such axis");
  return made({.kind = gives_positions ? kSortedPositions : kSort,
               .type = gives_positions ? ElementType::int64 : input->type,
               .extents = input->extents,
               .inputs = {input},
               .axis = axis});
}

static Expression list_from(Node::Kind kind, const Expression& input, Index count) {
  return made({.kind = kind,
               .type = ElementType::int64,
               .extents = {count},
               .inputs = {input},
               .strides = {1}});
}
Expression selection(const Expression& input, Index count) {
  return list_from(kSelection, input, count);
}
Expression counts(const Expression& input, Index bins) { return list_from(kCounts, input, bins); }
Expression positions(const Shape& extents) { return made({.extents = extents}); }

Expression with_arrays(const Expression& root, const std::map<detail::Slot, Array>& others) {
  std::map<Expression, Expression> changed;
  for (const Expression& node : others.empty() ? std::vector<Expression>() : nodes_of(root)) {
    std::vector<Expression> inputs = node->inputs;
    for (Expression& input : inputs)
      if (changed.contains(input)) input = changed[input];
    if (inputs != node->inputs) changed[node] = with_inputs(*node, inputs);
    if (node->kind != Node::Kind::kArray || !others.contains(node->array.slot())) continue;
    changed[node] = expression_of(others.at(node->array.slot()));
  }
  return changed.contains(root) ? changed[root] : root;
}

Expression sharing(const Expression& part, const Expression& user) {
  require(part->extents == user->extents, "a shared part must have its user's extents");
  return made(
      {.kind = kSharing, .type = user->type, .extents = user->extents, .inputs = {part, user}});
}

Expression with_inputs(const Node& node, std::vector<Expression> inputs) {
  Node other = node;
  other.inputs = std::move(inputs);
  if (!node.has_own_loops()) other.strides.clear();
  return made(std::move(other));
}

Expression arranged(const Expression& input, const Shape& extents, const std::vector<int>& axes) {
  std::vector<AxisMap> maps(axes.size(), {.strides = Shape(extents.size())});
  for (std::size_t a = 0; a < axes.size(); ++a)
    if (axes[a] >= 0) maps[a].strides.at(axes[a]) = 1;
  return view(input, extents, std::move(maps));
}

Expression reshaped(const Expression& input, const Shape& extents) {
  std::vector<int> axes;
  int next = 0;
  for (const Index extent : input->extents) {
    while (extent != 1 && extents.at(next) == 1) ++next;
    axes.push_back(extent == 1 ? -1 : next++);
  }
  return arranged(input, extents, axes);
}

Expression filled(const Shape& extents, double value) {
  return arranged(expression_of(ElementType::float64, {}, {value}), extents, {});
}

void require_exact(const Node& node) {
  require(!node.has_rounded_integers,
          "a computation on the cluster holds integers only below 2^53, and was given a larger "
          "one. Convert it to float64, or write it to an array from tarn.create()");
}

std::vector<Expression> nodes_of(const Expression& root) {
  std::vector<Expression> nodes;
  std::set<const Node*> seen;
  std::vector<std::pair<Expression, std::size_t>> path{{root, 0}};
  while (!path.empty()) {
    auto& [node, next] = path.back();
    if (next == node->inputs.size()) {
      nodes.push_back(node);
      path.pop_back();
    } else if (const Expression& input = node->inputs[next++]; seen.insert(input.get()).second) {
      path.emplace_back(input, 0);
    }
  }
  return nodes;
}

std::string key_of(const Node& node) {
  std::vector<std::uintptr_t> inputs;
  inputs.reserve(node.inputs.size());
  for (const Expression& input : node.inputs)
    inputs.push_back(reinterpret_cast<std::uintptr_t>(input.get()));
  const auto bytes = detail::packed(plain_fields(node), node.array.slot(), inputs, maps_of(node));
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

std::vector<std::byte> pack_expression(const Expression& root) {
  const std::vector<Expression> nodes = nodes_of(root);
  std::vector<std::byte> bytes = detail::packed(nodes.size());
  std::map<Expression, Index> numbers;
  for (const Expression& node : nodes) {
    Shape inputs;
    for (const Expression& input : node->inputs) inputs.push_back(numbers.at(input));
    std::ranges::copy(detail::packed(plain_fields(*node), node->array, inputs, maps_of(*node)),
                      std::back_inserter(bytes));
    numbers.emplace(node, std::ssize(numbers));
  }
  return bytes;
}

Expression unpack_expression(const std::byte*& in) {
  std::vector<Expression> nodes;
  for (auto left = detail::unpack<std::size_t>(in); left > 0; --left) {
    Node node;
    std::apply([&]<class... T>(T&... field) { ((field = detail::unpack<T>(in)), ...); },
               plain_fields(node));
    node.array = detail::unpack<Array>(in);
    for (const Index input : detail::unpack<Shape>(in)) node.inputs.push_back(nodes[input]);
    for (auto& [offset, strides, table, divisor, modulus] : detail::unpack<PackedMaps>(in))
      node.maps.push_back({offset, std::move(strides), std::move(table), divisor, modulus});
    nodes.push_back(made(std::move(node)));
  }
  return nodes.back();
}

}  // namespace tarn::dynamic
