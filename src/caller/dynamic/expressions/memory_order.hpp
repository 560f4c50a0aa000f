// How NumPy would lay out an expression's values, which decides the order in which it adds them.
#pragma once

#include "caller/dynamic/expressions/expression.hpp"

namespace tarn::dynamic {

// The axes along which its values vary, from the outermost in memory to the innermost. Its inputs
// must have theirs.
std::vector<int> memory_order_of(const Node& node);

}  // namespace tarn::dynamic
