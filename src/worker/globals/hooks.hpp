// The C allocation functions, as the program's own code is to see them.
#pragma once

namespace tarn::globals {

// For libraries. The linker's --wrap option does this for the executable.
void redirect_malloc();

}  // namespace tarn::globals
