// The C allocation functions, as the program's own code is to see them.
#pragma once

namespace tarn::globals {

// For libraries. The linker's --wrap option does this for the executable.
void redirect_malloc();

// libgfortran allocates the results of `reshape`, `pack` and their kin, and the program's variables
// keep them. This makes them the program's blocks. The library's others stay its own.
void track_fortran_results();

}  // namespace tarn::globals
