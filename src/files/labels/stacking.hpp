// An array has at most four axes, so the leading axes of a variable with more are stacked into one,
// in row-major order. That axis is named for them, as "member*time" is.
#pragma once

#include "files/labels/variable.hpp"

namespace tarn::labels {

// How many of a variable's axes lie before those that line up with its array's.
inline std::size_t extra_axes(const Shape& extents) {
  return extents.size() - std::min<std::size_t>(extents.size(), kMaxRank);
}

// The variable as its array has it.
Variable stacked(Variable variable);

// Splits the first axis again, if it is the one that stacking `original` gives.
Variable unstacked(Variable variable, const Variable& original);

}  // namespace tarn::labels
