// Refuses `sizeof a(i)`, which would give the size of a stand-in and not of the element's value.
#pragma once

#include "compiler_plugin/gcc/gcc.hpp"

namespace tarn::plugin {

// For a C++ function that has just been parsed. What is needed as a constant is a number by then.
void refuse_sizes_of_elements(tree function);

}  // namespace tarn::plugin
