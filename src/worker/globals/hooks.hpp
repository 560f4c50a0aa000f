// The C allocation functions, as the program's own code is to see them.
#pragma once

namespace tarn::globals {

// The linker's --wrap option does this for the executable.
void hook_malloc_in_own_libraries();

}  // namespace tarn::globals
