// Finds the globals from which a pure body follows pointers. In the program any pointer works, but
// on a worker only one to memory that travels, so the runtime looks at them before each loop.
#pragma once

#include "compiler_plugin/gcc/gcc.hpp"

namespace tarn::plugin {

// Has the function name them to tarn_flat_follows(), when it is only asked whether it is pure.
void name_followed_pointers(function* code);

}  // namespace tarn::plugin
