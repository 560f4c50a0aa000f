// Zarr's codecs from bytes to bytes.
#pragma once

#include <functional>

#include "files/zarr_json.hpp"

namespace tarn::files::zarr {

// Undoes one codec. It throws if its input is damaged, or its result would pass `limit` bytes.
using Codec = std::function<Data(Data input, std::size_t limit)>;

// `name` is that of Zarr 2 or Zarr 3. Throws for an unsupported one.
Codec codec_for(const std::string& name, const Json& configuration);

// Undoes codecs that were applied in this order. No stage may grow past `limit` bytes.
Data undo(const std::vector<Codec>& codecs, Data data, std::size_t limit);

Data compress_zstd(std::span<const std::byte> input);

}  // namespace tarn::files::zarr
