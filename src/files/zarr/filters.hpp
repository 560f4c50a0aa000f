// The filters of numcodecs that turn numbers into other numbers.
#pragma once

#include "files/zarr/codecs.hpp"

namespace tarn::files::zarr {

// For fixedscaleoffset, delta, quantize and astype. `type` is the array's.
std::optional<Codec> filter_for(const std::string& id, const Json& configuration, ElementType type);

}  // namespace tarn::files::zarr
