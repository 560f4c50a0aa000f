// netcdf-c reads zeros past the end of a classic file, and does not say where its variables lie.
#pragma once

#include "files/dataset.hpp"

namespace tarn::files {

// Throws if `file` is in a classic format (CDF-1, 2 or 5) and is shorter than its header says.
void check_classic_length(const Path& file);

}  // namespace tarn::files
