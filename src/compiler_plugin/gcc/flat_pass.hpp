// The pass over the flat versions of a body. See tarn/detail/flat.hpp.
#pragma once

#include "compiler_plugin/gcc/gcc.hpp"

namespace tarn::plugin {

opt_pass* make_flat_pass();

// Empty unless it calls a function by name.
std::string_view callee_of(gimple* statement);
// Of an assignment or a call.
void replace_value(gimple* statement, tree value);

}  // namespace tarn::plugin
