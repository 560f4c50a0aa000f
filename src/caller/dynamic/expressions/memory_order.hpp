// How NumPy would lay out an expression's values, which decides the order in which it adds them.
#pragma once

#include "caller/dynamic/expressions/expression.hpp"

namespace tarn::dynamic {

// In elements, and 0 along an axis of one index. Its inputs must have theirs.
Shape strides_in_numpy(const Node& node);
// The same for a view, before it is merged with any that it is of.
Shape strides_of_view(const Node& input, const Shape& extents, const std::vector<AxisMap>& maps);

// How NumPy goes through the terms of a sum.
struct Summing {
  std::vector<int> axes;  // From the slowest.
  Rows rows;
  Rows dense_rows;  // Were the terms first copied.
};
Summing summing_of(const Node& input, const std::vector<int>& axes, const Folding& folding);

}  // namespace tarn::dynamic
