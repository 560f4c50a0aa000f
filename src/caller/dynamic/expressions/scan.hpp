// Running sums and products, by tarn::scan. They have NumPy's bits on any cluster.
#pragma once

#include "caller/dynamic/expressions/expression.hpp"

namespace tarn::dynamic {

// Replaces the scan's terms, which are in an array of its extents and type, with its values.
void run_scan(const Node& scan, const Array& terms);

}  // namespace tarn::dynamic
