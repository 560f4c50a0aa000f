#include "caller/dynamic/expressions/compute.hpp"

#include <algorithm>
#include <deque>
#include <map>

#include "caller/dynamic/expressions/long_reductions.hpp"
#include "caller/dynamic/expressions/loop.hpp"
#include "caller/dynamic/expressions/sharing.hpp"
#include "tarn/error.hpp"

namespace tarn::dynamic {
namespace {

using enum Node::Kind;

// Costs are in nodes evaluated for each element.
constexpr double kCheap = 16;
constexpr double kCostOfStoring = 256;
// It bounds a body's stack, and the cost of a formula that uses each step's result twice.
constexpr Index kMostNodes = 128;
// Every worker is sent all the values in an expression.
constexpr std::size_t kMostValuesSent = 4096;
// A reduction with fewer results has too few iterations to share out costly terms.
constexpr Index kFewResults = 4096;
constexpr double kLongIteration = 1 << 20;

// The extents of an array that can hold these, or none if there are too many axes.
Shape storable(Shape extents) {
  if (extents.size() > kMaxRank) std::erase(extents, 1);
  if (extents.size() > kMaxRank) return {};
  return extents.empty() ? Shape{1} : extents;
}

// How many times, at least, a view reads each element that it reads.
double repeats_of(const Node& view) {
  Shape used = view.extents;
  for (int a = 0; a < view.rank(); ++a)
    if (std::ranges::all_of(view.maps, [&](const AxisMap& map) { return map.strides[a] == 0; }))
      used[a] = 1;
  const Index distinct = std::min(count_of(used), count_of(view.inputs.front()->extents));
  return static_cast<double>(count_of(view.extents)) /
         static_cast<double>(std::max<Index>(distinct, 1));
}

// The box that holds the values in their order, if they are just that.
std::optional<std::pair<Array, Region>> box_of(const Node& node) {
  if (node.kind == kArray) return std::pair(node.array, whole(node.extents));
  if (node.kind != kView || node.inputs.front()->kind != kArray) return std::nullopt;
  Region box;
  int latest = -1;
  for (const AxisMap& map : node.maps) {
    if (!map.table.empty()) return std::nullopt;
    box.first.push_back(map.offset);
    box.extents.push_back(1);
    for (int a = 0; a < node.rank(); ++a) {
      if (map.strides[a] == 0 || node.extents[a] == 1) continue;
      if (map.strides[a] != 1 || a <= latest || box.extents.back() != 1) return std::nullopt;
      box.extents.back() = node.extents[latest = a];
    }
  }
  if (count_of(box.extents) != count_of(node.extents)) return std::nullopt;
  return std::pair(node.inputs.front()->array, box);
}

// The loops that compute an expression, and the hidden arrays between them.
class Plan {
 public:
  Array add(const Expression& expression, const std::string& name, const Attributes& attributes) {
    const Shape extents = storable(expression->extents);
    if (extents.empty()) throw Error("an array has at most 4 axes, and this result has more");
    const Expression ready = prepared(expression);
    const std::optional<Array> model = model_for(ready, extents);
    const Array target = model ? Array::create(name, ready->type, extents, attributes,
                                               model->distribution(), model->block())
                               : Array::create(name, ready->type, extents, attributes);
    stages_.push_back({ready, target});
    return target;
  }

  void run(const Expression& expression, const Checkpoint& checkpoint) const {
    const auto run_all = [&] {
      for (const auto& [ready, target] : stages_) {
        checkpoint();
        ready->values.size() > 1 ? put(*ready, target)
                                 : run_loop(with_sharing(ready), weights_.at(ready).cost, target);
      }
    };
    if (stages_.size() == 1) return run_all();  // A loop that conflicts is run again by itself.
    std::vector<Array> read;
    for (const Expression& node : nodes_of(expression))
      if (node->kind == kArray) read.push_back(node->array);
    in_one_snapshot(read, run_all);
  }

 private:
  struct Weight {
    double cost = 1;
    Index nodes = 1;  // With each counted as often as it is used.
  };

  static void put(const Node& node, const Array& target) {
    target.visit([&]<class T>(const tarn::Array<T, kMaxRank>& typed) {
      std::vector<T> values(node.values.size());
      std::ranges::transform(node.values, values.begin(), [](double v) { return T(v); });
      typed.put(values);
    });
  }

  // Has the same values, and can be computed by one loop once the stages so far have run.
  Expression prepared(const Expression& root) {
    if (!prepared_.contains(root)) {
      for (const Expression& node : nodes_of(root))
        if (!prepared_.contains(node)) prepare(node);
    }
    return prepared_.at(root);
  }

  // Its inputs have been prepared.
  void prepare(const Expression& node) {
    if (node->kind == kReduction && is_long(*node)) {
      prepared_[node] = prepared(in_parts(*node, [&](const Expression& e) { return stored(e); }));
      return;
    }
    std::vector<Expression> inputs;
    for (const Expression& input : node->inputs) {
      const Expression& ready = prepared_.at(input);
      inputs.push_back(is_worth_storing(ready, *node) ? stored(ready) : ready);
    }
    Expression ready = inputs == node->inputs ? node : with_inputs(*node, inputs);
    if (ready->values.size() <= kMostValuesSent)
      ready = by_key_.try_emplace(key_of(*ready), ready).first->second;
    Weight sum{0, 0};
    for (const Expression& input : inputs) {
      const Weight& own = weights_.at(input);
      sum = node->kind == kJoin
                ? Weight{std::max(sum.cost, own.cost), std::max(sum.nodes, own.nodes)}
                : Weight{sum.cost + own.cost, sum.nodes + own.nodes};
    }
    if (node->kind == kReduction) sum.cost *= static_cast<double>(node->terms());
    weights_[ready] = {sum.cost + 1, sum.nodes + 1};
    prepared_[ready] = prepared_[node] = ready;
  }

  bool is_worth_storing(const Expression& input, const Node& user) const {
    const Weight& weight = weights_.at(input);
    // A view may be far larger than its input, so it is better to cut below it.
    const Index most_nodes = user.kind == kView ? kMostNodes / 2 : kMostNodes;
    if (input->values.size() > kMostValuesSent || weight.nodes > most_nodes) return true;
    if (weight.cost <= kCheap) return false;
    if (user.kind == kView) return (repeats_of(user) - 1) * weight.cost > kCostOfStoring;
    return user.kind == kReduction && count_of(user.extents) < kFewResults &&
           weight.cost * static_cast<double>(user.terms()) > kLongIteration;
  }

  Expression stored(const Expression& expression) {
    Expression ready = prepared(expression);
    if (storable(ready->extents).empty() || count_of(ready->extents) == 0) return ready;
    if (!stored_.contains(ready)) {
      const Array array = add(ready, names_.emplace_back().text(), {});
      stored_[ready] = prepared(reshaped(expression_of(array), ready->extents));
    }
    return stored_.at(ready);
  }

  std::map<Expression, Expression> prepared_;
  std::map<std::string, Expression> by_key_;  // So that equal parts are one node.
  std::map<Expression, Expression> stored_;
  std::map<Expression, Weight> weights_;  // Of those that are prepared.
  std::vector<std::pair<Expression, Array>> stages_;
  std::deque<PendingName> names_;
};

}  // namespace

Array compute_array(const Expression& expression, const std::string& name,
                    const Attributes& attributes, const Checkpoint& checkpoint) {
  Plan plan;
  const Array result = plan.add(expression, name, attributes);
  plan.run(expression, checkpoint);
  return result;
}

void compute_values(const Expression& expression, std::span<std::byte> values,
                    const Checkpoint& checkpoint) {
  if (count_of(expression->extents) == 0) return;
  if (const auto box = box_of(*expression)) return box->first.get(box->second, values);
  const PendingName name;
  const Array result = compute_array(expression, name.text(), {}, checkpoint);
  result.get(whole(result.extents()), values);
}

}  // namespace tarn::dynamic
