// Hides a function's constant NaNs from the optimiser. It would work out `-(land ? NAN : x)` over
// land in some versions of a body, and that -NAN would then pass for the program's own data.
#pragma once

#include "compiler_plugin/gcc/gcc.hpp"

namespace tarn::plugin {

void hide_constant_nans(function* code);
// The same for those in constant variables.
void hide_tables_of_nans();

}  // namespace tarn::plugin
