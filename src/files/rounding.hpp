// Whether two files' coordinates are one grid, which two programs have rounded differently.
#pragma once

#include "files/dataset.hpp"

namespace tarn::files {

// For labels of one shape. They may differ in their last bits, if that is small beside the grid's
// spacing. Whole numbers are exact.
bool differ_only_by_rounding(const Label& a, const Label& b);

}  // namespace tarn::files
