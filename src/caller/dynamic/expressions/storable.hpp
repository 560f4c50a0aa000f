// How an expression of up to 8 axes is held by an array, which has from 1 to 4.
#pragma once

#include "caller/dynamic/expressions/expression.hpp"

namespace tarn::dynamic {

// Has the same values in row-major order, with extents that an array can have.
Expression storable(const Expression& expression);

// The reverse: `array` holds the values of a storable expression that had these extents.
Expression restored(const Array& array, const Shape& extents);

}  // namespace tarn::dynamic
