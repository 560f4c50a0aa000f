// Cuts a row into a plain interior and checked ends.
//
// Each test whose operands are linear in the row's index is made to go its usual way, and code is
// put before the row that finds the indices for which it really does. Likewise for %, /, min and
// max. What is left is a plain loop over plain addresses. Which way is usual is a guess, but a
// wrong one only makes the interior shorter.
#pragma once

#include "compiler_plugin/gcc/gcc.hpp"

namespace tarn::plugin {

// The function is pure. If this leaves tarn_flat_first() in place, the row has no interior.
void cut_out_interior(function* code);

}  // namespace tarn::plugin
