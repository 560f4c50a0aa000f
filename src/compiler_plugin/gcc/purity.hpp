// Whether a body may run in the program, be abandoned at any instruction, and be run again.
#pragma once

#include "compiler_plugin/gcc/gcc.hpp"

namespace tarn::plugin {

// It is so if the function stores only to its own few locals and to Tarn's places, calls nothing
// but mathematics, and uses no thread-local variable. Whatever is not known to be harmless is
// impure.
bool is_pure(function* code);

// Makes a pure function trap at a store beyond a local array, which could else harm the program.
void check_local_stores(function* code);

}  // namespace tarn::plugin
