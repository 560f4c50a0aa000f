// Hides from bodies the sign of a NaN that they print or read as bits: see
// tarn/detail/seen_nans.hpp.
#pragma once

#include "tarn/detail/seen_nans.hpp"

namespace tarn::ambient {

// From now on, `printf` and all that is built on it, such as streams, go by `seen_nans`.
void hook_printing_of_nans();

}  // namespace tarn::ambient
