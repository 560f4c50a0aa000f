// The nodes that tarn::scan, tarn::sort and tarn::select compute. They have NumPy's bits on any
// cluster.
#pragma once

#include "caller/dynamic/expressions/expression.hpp"

namespace tarn::dynamic {

// `terms` has the node's input, and may be changed. It is `into`, unless the node gives positions.
void run_own_loops(const Node& node, const Array& terms, const Array& into);

}  // namespace tarn::dynamic
