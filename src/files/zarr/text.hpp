// Zarr arrays of text.
#pragma once

#include "files/zarr/array.hpp"

namespace tarn::files::zarr {

// It comes as UTF-8.
Text read_text(const Store& store, const Path& folder, const Array& array);

}  // namespace tarn::files::zarr
