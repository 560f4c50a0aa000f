// The loop that stores an expression's values in an array.
#pragma once

#include <optional>

#include "caller/dynamic/expressions/expression.hpp"

namespace tarn::dynamic {

// One of the expression's arrays that has these extents, and whose layout is worth copying.
std::optional<Array> model_for(const Expression& expression, const Shape& extents);

// `target` has the expression's extents, but for axes of extent 1. `cost` is how many nodes are
// evaluated for each element.
void run_loop(const Expression& expression, double cost, const Array& target);
// Adds 1 to the target's element at each of the values that is not NaN.
void run_counting(const Expression& expression, const Array& target);

// The height and width of a tile of an expression with four axes. It lies across as few blocks as
// it can.
std::pair<Index, Index> tile_for(const Expression& expression);

// Whether the reduction has several results, and each finds successive terms in different blocks.
bool crosses_thin_blocks(const Node& reduction, const Expression& terms);

}  // namespace tarn::dynamic
