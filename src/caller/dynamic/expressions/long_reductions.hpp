// Reductions with too many terms for one iteration, written as several with fewer.
#pragma once

#include <functional>

#include "caller/dynamic/expressions/expression.hpp"

namespace tarn::dynamic {

inline constexpr Index kMostTerms = Index{1} << 14;

// It depends on extents alone, so results do not depend on the cluster or the layout.
bool is_long(const Node& reduction);

// Has the values of the reduction. `stored(e)` must have those of `e`, and compute them just once.
Expression in_parts(const Node& reduction,
                    const std::function<Expression(const Expression&)>& stored);

}  // namespace tarn::dynamic
