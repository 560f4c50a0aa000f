#include "caller/dynamic/expressions/compute.hpp"

#include <algorithm>
#include <deque>
#include <map>
#include <ranges>

#include "caller/dynamic/expressions/long_reductions.hpp"
#include "caller/dynamic/expressions/loop.hpp"
#include "caller/dynamic/expressions/own_loops.hpp"
#include "caller/dynamic/expressions/sharing.hpp"
#include "caller/dynamic/expressions/stages.hpp"
#include "caller/dynamic/expressions/storable.hpp"
#include "caller/library/runtime.hpp"
#include "tarn/detail/portions.hpp"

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

// The loops that compute an expression, and the arrays between them.
class Plan {
 public:
  explicit Plan(Checkpoint checkpoint) : checkpoint_(std::move(checkpoint)) {}

  // An array that will hold the values.
  Array add(const Expression& expression, const std::string& name, bool is_thin = false) {
    return staged(prepared(expression), name, is_thin);
  }

  // Has the values read into memory, without an array of their own if they are a box of one.
  void add(const Reading& reading) {
    if (count_of(reading.expression->extents) == 0) return;
    if (const auto box = box_of(*reading.expression)) {
      stages_.add(reading.expression, {}, [=](const Expression&, const Array&) {
        box->first.get(box->second, reading.values);
      });
    } else {
      results_.emplace_back(add(reading.expression, names_.emplace_back().text()), reading.values);
    }
  }

  void run() {
    stages_.share_intermediates();
    const auto run_all = [&] { stages_.run(checkpoint_); };
    // A loop on its own would lock its arrays after a conflict, and the caller may hold those
    // locks.
    stages_.size() <= 1 && !has_loop_ ? run_all() : in_one_snapshot(run_all);
    for (const auto& [array, values] : results_) array.get(whole(array.extents()), values);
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

  // Without a name, the array is an intermediate one.
  Array staged(const Expression& ready, const std::optional<std::string>& name,
               bool is_thin = false) {
    require_exact(*ready);
    const Node::Kind kind = ready->kind;
    // These two read an array of their input. A sort's is its own, as it is changed.
    const bool reads_array = kind == kSortedPositions || kind == kSelection;
    Expression values = ready->has_own_loops() ? ready->inputs.front() : ready;
    values = reads_array ? expression_of(staged(prepared(apply("positive", values->type, {values})),
                                                std::nullopt))
                         : storable(values);
    const Shape extents = ready->has_own_loops() ? ready->extents : values->extents;
    std::optional<Array> model = model_for(values, extents);
    // Each of its lines would cross every block.
    if (ready->has_own_loops() && model && model->block()[ready->axis] == 1) model.reset();
    is_thin &= !ready->has_own_loops();
    if (is_thin && model && model->block().front() != 1) model.reset();
    const Distribution distribution = model ? model->distribution() : Distribution::block;
    const Shape unmodelled = is_thin ? growing_block(extents) : Shape();
    const Shape block = model ? model->block() : unmodelled;
    const Array target =
        name ? Array::create(*name, ready->type, extents, {}, distribution, block)
             : stages_.intermediate(ready->type, domain_of(extents, distribution, block));
    has_loop_ |= ready->values.size() <= 1;
    const double cost = weights_.at(ready).cost;
    stages_.add(values, target, [=, this](const Expression& terms, const Array& into) {
      if (ready->values.size() > 1) return put(*ready, into);
      if (kind == kCounts) return run_counting(with_sharing(terms), into);
      if (!reads_array) run_loop(with_sharing(terms), cost, into);
      if (!ready->has_own_loops()) return;
      checkpoint_();
      run_own_loops(*ready, reads_array ? terms->array : into, into);
    });
    return target;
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
    if (count_of(node->extents) == 0 && node->kind != kValues) {
      prepared_[node] = prepared(expression_of(node->type, node->extents, {}));
      return;
    }
    if (node->kind == kReduction && is_long(*node)) {
      prepared_[node] = prepared(in_parts(*node, [&](const Expression& e) { return stored(e); }));
      return;
    }
    std::vector<Expression> inputs;
    for (const Expression& input : node->inputs) {
      const Expression& ready = prepared_.at(input);
      inputs.push_back(is_worth_storing(ready, *node) ? stored(ready) : ready);
    }
    if (node->kind == kReduction && !node->has_parts()) inputs[0] = restacked(*node, inputs[0]);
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
    if (node->has_parts()) sum.cost = weights_.at(inputs.back()).cost;
    weights_[ready] = {sum.cost + 1, sum.nodes + 1};
    prepared_[ready] = prepared_[node] = ready;
  }

  // An array that grows has a block for each day. If those don't fit in memory, every few results
  // of a reduction along the days would read them all again. So it reads a copy with usual blocks.
  Expression restacked(const Node& reduction, const Expression& terms) {
    const std::size_t memory = library::program("a computation").connection->worker_memory_bytes();
    if (memory == 0 || !crosses_thin_blocks(reduction, terms)) return terms;
    std::map<detail::Slot, Array> copies;
    for (const Expression& node : nodes_of(terms)) {
      const Array& array = node->array;
      if (node->kind != kArray || array.rank() == 1 || array.block().front() > 1 ||
          std::ranges::count(std::views::values(restacked_), array.slot(), &Array::slot) > 0 ||
          count_of(node->extents) > 2 * count_of(terms->extents) ||
          reduction.terms() * count_of(array.block()) * size_of(array.type()) <= memory / 3)
        continue;
      if (!restacked_.contains(array.slot())) {
        const Array copy = restacked_[array.slot()] =
            stages_.intermediate(array.type(), domain_of(node->extents, Distribution::block, {}));
        stages_.add(node, copy, [](const Expression& from, const Array& into) {
          detail::copy_by_blocks({"computation", {__FILE__, __LINE__}}, from->array.slot(),
                                 into.slot());
        });
      }
      copies.insert(*restacked_.find(array.slot()));
    }
    return prepared(with_arrays(terms, copies));
  }

  bool is_worth_storing(const Expression& input, const Node& user) const {
    if (input->has_own_loops()) return true;
    const Weight& weight = weights_.at(input);
    if (input->has_rounded_integers && weight.nodes <= kMostNodes) return false;
    // A view may be far larger than its input, so it is better to cut below it.
    const Index most_nodes = user.kind == kView ? kMostNodes / 2 : kMostNodes;
    if (input->values.size() > kMostValuesSent || weight.nodes > most_nodes) return true;
    if (weight.cost <= kCheap) return false;
    if (user.kind == kView) return (repeats_of(user) - 1) * weight.cost > kCostOfStoring;
    return user.kind == kReduction && !user.has_parts() && count_of(user.extents) < kFewResults &&
           weight.cost * static_cast<double>(user.terms()) > kLongIteration;
  }

  Expression stored(const Expression& expression) {
    const Expression ready = prepared(expression);
    if (!stored_.contains(ready)) {
      const Array array = staged(ready, std::nullopt);
      stored_[ready] = prepared(restored(array, ready->extents));
    }
    return stored_.at(ready);
  }

  Checkpoint checkpoint_;
  std::map<Expression, Expression> prepared_;
  std::map<std::string, Expression> by_key_;  // So that equal parts are one node.
  std::map<Expression, Expression> stored_;
  std::map<Expression, Weight> weights_;  // Of those that are prepared.
  Stages stages_;
  std::map<detail::Slot, Array> restacked_;
  bool has_loop_ = false;
  std::vector<std::pair<Array, std::span<std::byte>>> results_;
  std::deque<PendingName> names_;
};

}  // namespace

std::optional<std::pair<Array, Region>> box_of(const Node& node) {
  if (node.kind == kArray) return std::pair(node.array, whole(node.extents));
  if (node.kind != kView || node.inputs.front()->kind != kArray) return std::nullopt;
  Region box;
  int latest = -1;
  for (const AxisMap& map : node.maps) {
    if (!map.is_linear()) return std::nullopt;
    Index extent = 1;
    Index stride = 0;  // Several axes may be stacked into one of the array's.
    for (int a = 0; a < node.rank(); ++a) {
      if (map.strides[a] == 0 || node.extents[a] == 1) continue;
      if (a <= latest || (stride != 0 && stride != map.strides[a] * node.extents[a]))
        return std::nullopt;
      stride = map.strides[a];
      extent *= node.extents[latest = a];
    }
    if (stride != 0 && stride != 1) return std::nullopt;
    box.first.push_back(map.offset);
    box.extents.push_back(extent);
  }
  if (count_of(box.extents) != count_of(node.extents)) return std::nullopt;
  return std::pair(node.inputs.front()->array, box);
}

Results::Results(const std::vector<Expression>& expressions, const Checkpoint& checkpoint,
                 const std::set<std::size_t>& thin) {
  Plan plan(checkpoint);
  for (std::size_t k = 0; k < expressions.size(); ++k)
    arrays_.push_back(plan.add(expressions[k], names_.emplace_back().text(), thin.contains(k)));
  plan.run();
}

void Results::read(std::size_t which, std::span<std::byte> values) const {
  if (!values.empty()) arrays_[which].get(whole(arrays_[which].extents()), values);
}

void Results::hand_over(std::size_t which, const std::string& name,
                        const Attributes& attributes) const {
  rename(names_[which].text(), name);
  set_attributes(name, {attributes.begin(), attributes.end()});
}

void compute_values(const std::vector<Reading>& readings, const Checkpoint& checkpoint) {
  Plan plan(checkpoint);
  for (const Reading& reading : readings) plan.add(reading);
  plan.run();
}

}  // namespace tarn::dynamic
