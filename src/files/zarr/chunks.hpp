// The files in which an export keeps its chunks.
#pragma once

#include "files/zarr/store.hpp"

namespace tarn::files::zarr {

Path chunk_file(const Path& variable, const Shape& position, int version);
Data encoded_chunk(Data values, int compression);

}  // namespace tarn::files::zarr
