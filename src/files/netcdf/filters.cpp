#include <zstd.h>

#include <cstring>

#include "files/netcdf/file.hpp"
#include "files/zarr/codecs.hpp"

namespace tarn::files::netcdf {
namespace {

constexpr H5Z_filter_t kBzip2 = 307;
constexpr H5Z_filter_t kBlosc = 32001;
constexpr H5Z_filter_t kZstd = 32015;
constexpr std::size_t kMostChunkBytes = INT32_MAX;

// HDF5 does not tell a filter how large the chunk is, and not every stream does.
zarr::Data decompress(H5Z_filter_t filter, const zarr::Data& input) {
  const char* name = filter == kZstd ? "zstd" : filter == kBlosc ? "blosc" : "bz2";
  const zarr::Codec codec = zarr::codec_for(name, zarr::Json::object(), ElementType::uint8);
  if (filter == kBlosc) return codec.undo(input, kMostChunkBytes);
  const std::size_t stated = ZSTD_getFrameContentSize(input.data(), input.size());
  if (filter == kZstd && stated <= kMostChunkBytes) return codec.undo(input, stated);
  for (std::size_t limit = 16 * input.size() + 1024;; limit *= 4) {
    try {
      return codec.undo(input, std::min(limit, kMostChunkBytes));
    } catch (const Error&) {
      if (limit >= kMostChunkBytes) throw;
    }
  }
}

// Replaces the `size` bytes in `buffer`, and gives how many it now holds, or 0 for a fault.
template <H5Z_filter_t Filter>
std::size_t undo(unsigned flags, std::size_t /*count*/, const unsigned* /*parameters*/,
                 std::size_t size, std::size_t* capacity, void** buffer) {
  if ((flags & H5Z_FLAG_REVERSE) == 0) return 0;
  try {
    const auto* input = static_cast<const std::byte*>(*buffer);
    const zarr::Data output = decompress(Filter, {input, input + size});
    void* memory = output.empty() ? nullptr : H5resize_memory(*buffer, output.size());
    if (memory == nullptr) return 0;
    *buffer = std::memcpy(memory, output.data(), output.size());
    return *capacity = output.size();
  } catch (const std::exception&) {
    return 0;
  }
}

template <H5Z_filter_t Filter>
void register_filter(const char* name) {
  const H5Z_class2_t filter{H5Z_CLASS_T_VERS, Filter, 0, 1, name, nullptr, nullptr, undo<Filter>};
  // One that the program has, or a plugin, may also write.
  if (H5Zfilter_avail(Filter) <= 0 && H5Zregister(&filter) < 0)
    fail("HDF5 refuses the filter {}", name);
}

}  // namespace

void register_filters() {
  register_filter<kZstd>("zstd");
  register_filter<kBzip2>("bzip2");
  register_filter<kBlosc>("blosc");
}

}  // namespace tarn::files::netcdf
