// Computes expressions on the cluster, from one snapshot. A part that would otherwise be computed
// many times goes to a hidden array first, which is removed before the call returns.
#pragma once

#include <functional>

#include "caller/dynamic/expressions/expression.hpp"

namespace tarn::dynamic {

// It is called between loops, and may throw to give up.
using Checkpoint = std::function<void()>;

// Makes an array that holds the values.
Array compute_array(const Expression& expression, const std::string& name,
                    const Attributes& attributes, const Checkpoint& checkpoint);

// Gives the values in row-major order.
void compute_values(const Expression& expression, std::span<std::byte> values,
                    const Checkpoint& checkpoint);

}  // namespace tarn::dynamic
