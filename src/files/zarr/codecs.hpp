// Zarr's codecs from bytes to bytes.
#pragma once

#include <functional>

#include "files/zarr/json.hpp"

namespace tarn::files::zarr {

struct Codec {
  // Throws if its input is damaged, or its result would pass `limit` bytes.
  std::function<Data(Data input, std::size_t limit)> undo;
  std::size_t growth = 1;  // How many times as long it makes an element, rounded up.
  bool reads_numbers = false;
};

// `name` is that of Zarr 2 or Zarr 3, and `type` is the array's. Throws for an unsupported one.
Codec codec_for(const std::string& name, const Json& configuration, ElementType type);

// For a chunk of these extents, whose elements may have any size.
Codec transpose_codec(const Shape& extents, const std::vector<std::size_t>& order);
Codec big_endian_codec(const Shape& extents);

// The strides of elements whose axes are stored in this order, slowest first.
Shape strides_in(const std::vector<std::size_t>& order, const Shape& extents);

// Undoes codecs that were applied in this order, to about `size` bytes or fewer.
Data undo(const std::vector<Codec>& codecs, Data data, std::size_t size);

void swap_bytes(Data& data, std::size_t element_size);

Data compress_zstd(std::span<const std::byte> input, int level = 1);
// As HDF5's shuffle and deflate filters do.
Data shuffle_and_deflate(const Data& input, std::size_t element_size, int level);

}  // namespace tarn::files::zarr
