// Running sums and products. Each line is taken term after term, so the results have NumPy's bits
// on any cluster. Lines run side by side, but a single line uses one thread.
#pragma once

#include "caller/dynamic/expressions/compute.hpp"

namespace tarn::dynamic {

// Stores the scan's values in an array of its extents and type. Call it within a step.
void run_scan(const Node& scan, const Array& target, const Checkpoint& checkpoint);

}  // namespace tarn::dynamic
