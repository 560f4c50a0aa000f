// Zarr arrays whose elements are not numbers.
#pragma once

#include "files/zarr_array.hpp"

namespace tarn::files::zarr {

// Text comes as UTF-8. Any other element of a fixed size, such as a date, comes as its bytes.
Text read_text(const Path& folder, const Array& array);

}  // namespace tarn::files::zarr
