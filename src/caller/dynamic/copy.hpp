// Copies between arrays on the cluster, whatever their layouts.
#pragma once

#include "caller/dynamic/array.hpp"

namespace tarn::dynamic {

// Writes all of `source` to the box of `target` that begins at `first`, as one loop.
void copy_into(const Array& target, const Shape& first, const Array& source);

}  // namespace tarn::dynamic
