// Computes expressions on the cluster, from one snapshot. A part that would otherwise be computed
// many times goes to an array first, which is never saved.
#pragma once

#include <deque>
#include <functional>
#include <set>

#include "caller/dynamic/expressions/expression.hpp"

namespace tarn::dynamic {

// It is called between loops, and may throw to give up.
using Checkpoint = std::function<void()>;

// The values of some expressions, each in a hidden array for as long as this lives.
class Results {
 public:
  // Those whose numbers are in `thin` get the blocks of an array that grows, unless they have loops
  // of their own.
  Results(const std::vector<Expression>& expressions, const Checkpoint& checkpoint,
          const std::set<std::size_t>& thin = {});

  const Array& array(std::size_t which) const { return arrays_[which]; }
  // In row-major order.
  void read(std::size_t which, std::span<std::byte> values) const;
  // Gives the array another hidden name, and attributes. It must have from 1 to 4 axes.
  void hand_over(std::size_t which, const std::string& name, const Attributes& attributes) const;

 private:
  std::deque<PendingName> names_;
  std::vector<Array> arrays_;
};

// The box that holds the values in their order, if they are just that.
std::optional<std::pair<Array, Region>> box_of(const Node& node);

struct Reading {
  Expression expression;
  std::span<std::byte> values;  // In row-major order.
};

void compute_values(const std::vector<Reading>& readings, const Checkpoint& checkpoint);

}  // namespace tarn::dynamic
