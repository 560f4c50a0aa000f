// Which of a process's variables are the program's, and so travel to its workers.
#pragma once

#include <vector>

#include "process_state/globals/objects.hpp"

namespace tarn::globals {

// The executable, and the libraries that came with neither Tarn nor the operating system.
std::vector<Range> own_modules();

// Their .data and .bss, and any other library's variables that the executable names, but for those
// of the C and C++ runtime.
std::vector<Area> global_areas();

// The .data and .bss of one library.
std::vector<Area> areas_of(const Object& library);

}  // namespace tarn::globals
