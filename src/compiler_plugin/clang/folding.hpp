// Keeps the optimiser from working out or rewriting calls of mathematical functions. Which operands
// it knows depends on what it has inlined and unrolled, and so on the version of a body.
#pragma once

#include <llvm/IR/Function.h>

namespace tarn::plugin {

bool is_in_c_library(const llvm::Function& function);

// Before any optimisation. Only pow with an exponent of 2 or -1 in the call itself is rewritten.
void keep_calls_of_mathematics(llvm::Function& function);

}  // namespace tarn::plugin
