// Keeps the optimiser from working out what the processor would work out otherwise. Which operands
// it knows depends on what it has inlined and unrolled, and so on the version of a body. What is
// constant as written has been worked out before these run, alike for all versions.
#pragma once

#include "compiler_plugin/gcc/gcc.hpp"

namespace tarn::plugin {

// It would round to nearest, whatever mode the program has chosen.
void heed_rounding_modes();

// It would work out a complex product or quotient exactly, where the processor rounds each term.
void call_complex_operators(function* code);

// It would multiply or divide wherever it knows pow's exponent to be 2 or -1. This does so only
// where the call itself says that.
void expand_constant_powers(function* code);

}  // namespace tarn::plugin
