#include "files/zarr/codecs.hpp"

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>
#include <blosc.h>
#include <bzlib.h>
#include <lz4.h>
#include <lzma.h>
#include <zlib.h>
#include <zstd.h>

#include <bit>
#include <boost/crc.hpp>
#include <cstring>

#include "files/zarr/filters.hpp"

namespace tarn::files::zarr {
namespace {

[[noreturn]] void damaged(std::string_view codec) {
  fail("it is truncated or damaged ({} cannot decode it)", codec);
}

Data undo_zstd(Data input, std::size_t limit) {
  Data output(limit);
  const std::size_t size = ZSTD_decompress(output.data(), limit, input.data(), input.size());
  if (ZSTD_isError(size) != 0) damaged("zstd");
  output.resize(size);
  return output;
}

Data undo_deflate(Data input, std::size_t limit) {
  constexpr int kZlibOrGzip = MAX_WBITS + 32;
  Data output(limit);
  z_stream stream{.next_in = reinterpret_cast<Bytef*>(input.data()),
                  .avail_in = static_cast<uInt>(input.size()),
                  .next_out = reinterpret_cast<Bytef*>(output.data()),
                  .avail_out = static_cast<uInt>(limit)};
  const bool is_whole =
      inflateInit2(&stream, kZlibOrGzip) == Z_OK && inflate(&stream, Z_FINISH) == Z_STREAM_END;
  inflateEnd(&stream);
  if (!is_whole) damaged("zlib");
  output.resize(stream.total_out);
  return output;
}

Data undo_blosc(Data input, std::size_t limit) {
  std::size_t size = 0;
  if (blosc_cbuffer_validate(input.data(), input.size(), &size) != 0 || size > limit)
    damaged("blosc");
  Data output(size);
  if (std::cmp_not_equal(blosc_decompress_ctx(input.data(), output.data(), size, 1), size))
    damaged("blosc");
  return output;
}

// A block, after its size.
Data undo_lz4(Data input, std::size_t limit) {
  std::int32_t size = -1;
  if (input.size() >= sizeof size) std::memcpy(&size, input.data(), sizeof size);
  if (size < 0 || std::cmp_greater(size, limit)) damaged("lz4");
  Data output(size);
  if (LZ4_decompress_safe(reinterpret_cast<const char*>(input.data()) + sizeof size,
                          reinterpret_cast<char*>(output.data()),
                          static_cast<int>(input.size() - sizeof size), size) != size)
    damaged("lz4");
  return output;
}

Data undo_bzip2(Data input, std::size_t limit) {
  Data output(limit);
  auto size = static_cast<unsigned>(limit);
  if (BZ2_bzBuffToBuffDecompress(reinterpret_cast<char*>(output.data()), &size,
                                 reinterpret_cast<char*>(input.data()),
                                 static_cast<unsigned>(input.size()), 0, 0) != BZ_OK)
    damaged("bzip2");
  output.resize(size);
  return output;
}

// In the container of xz, or the older one.
Data undo_lzma(Data input, std::size_t limit) {
  constexpr std::uint64_t kMostMemory = std::uint64_t{1} << 30;
  Data output(limit);
  lzma_stream stream{.next_in = reinterpret_cast<std::uint8_t*>(input.data()),
                     .avail_in = input.size(),
                     .next_out = reinterpret_cast<std::uint8_t*>(output.data()),
                     .avail_out = limit};
  const bool is_whole = lzma_auto_decoder(&stream, kMostMemory, 0) == LZMA_OK &&
                        lzma_code(&stream, LZMA_FINISH) == LZMA_STREAM_END;
  output.resize(stream.total_out);
  lzma_end(&stream);
  if (!is_whole) damaged("lzma");
  return output;
}

std::size_t element_size_in(const Data& chunk, const Shape& extents) {
  const auto count = static_cast<std::size_t>(dynamic::count_of(extents));
  const std::size_t size = chunk.size() / count;
  if (size * count != chunk.size() || !std::has_single_bit(size) || size > sizeof(double))
    damaged("its filter");
  return size;
}

using Checksum = std::uint32_t (*)(const Data&);

std::uint32_t crc32c_of(const Data& data) {
  boost::crc_optimal<32, 0x1EDC6F41, 0xFFFFFFFF, 0xFFFFFFFF, true, true> crc;
  crc.process_bytes(data.data(), data.size());
  return crc.checksum();
}

std::uint32_t crc32_of(const Data& data) {
  return crc32_z(0, reinterpret_cast<const Bytef*>(data.data()), data.size());
}

std::uint32_t adler32_of(const Data& data) {
  return adler32_z(1, reinterpret_cast<const Bytef*>(data.data()), data.size());
}

// HDF5's, which sums big-endian words in one's complement.
std::uint32_t fletcher32_of(const Data& data) {
  const auto folded = [](std::uint32_t sum) { return (sum & 0xFFFF) + (sum >> 16); };
  std::uint32_t low = 0;
  std::uint32_t high = 0;
  for (std::size_t at = 0; at < data.size(); at += 2) {
    const std::byte second = at + 1 < data.size() ? data[at + 1] : std::byte{};
    low = folded(low + (std::to_integer<std::uint32_t>(data[at]) << 8 |
                        std::to_integer<std::uint32_t>(second)));
    high = folded(high + low);
  }
  return high << 16 | low;
}

Codec checksum_codec(const std::string& name, Checksum checksum_of, bool is_last) {
  return {[=](Data input, std::size_t /*limit*/) {
    std::uint32_t stored = 0;
    if (input.size() < sizeof stored) damaged(name);
    const auto place = is_last ? input.end() - sizeof stored : input.begin();
    std::memcpy(&stored, &*place, sizeof stored);
    input.erase(place, place + sizeof stored);
    if (checksum_of(input) != stored) damaged(name);
    return input;
  }};
}

// Takes the bytes as a matrix of this many rows.
Data transposed(const Data& input, std::size_t rows) {
  const std::size_t columns = input.empty() ? 0 : input.size() / rows;
  if (rows * columns != input.size()) damaged("shuffle");
  Data output(input.size());
  for (std::size_t row = 0; row < rows && columns > 0; ++row) {
    for (std::size_t column = 0; column < columns; ++column)
      output[column * rows + row] = input[row * columns + column];
  }
  return output;
}

// netcdf-c has written the size as text, and "0" for that of the array's type.
Codec shuffle_codec(const Json& configuration, ElementType type) {
  const Json given = configuration.value("elementsize", Json(4));
  std::size_t size = 0;
  if (!absl::SimpleAtoi(given.is_string() ? given.get<std::string>() : given.dump(), &size))
    fail("its shuffle has the elementsize {}, which is not a whole number", given.dump());
  if (size == 0) size = given.is_string() ? size_of(type) : 1;
  return {[size](const Data& input, std::size_t /*limit*/) { return transposed(input, size); }};
}

}  // namespace

Codec codec_for(const std::string& name, const Json& configuration, ElementType type) {
  const std::string id(absl::StripPrefix(name, "numcodecs."));
  const auto is_last = [&](const char* usual) {
    return configuration.value("location", usual) == "end";
  };
  if (id == "zstd") return {undo_zstd};
  if (id == "gzip" || id == "zlib") return {undo_deflate};
  if (id == "blosc") return {undo_blosc};
  if (id == "lz4") return {undo_lz4};
  if (id == "bz2") return {undo_bzip2};
  if (id == "lzma" && configuration.value("format", 1) <= 2) return {undo_lzma};
  if (id == "crc32c") return checksum_codec(id, crc32c_of, is_last("end"));
  if (id == "crc32") return checksum_codec(id, crc32_of, is_last("start"));
  if (id == "adler32") return checksum_codec(id, adler32_of, is_last("start"));
  if (id == "fletcher32") return checksum_codec(id, fletcher32_of, true);
  if (id == "bitround") return {[](Data input, std::size_t) { return input; }};
  if (id == "shuffle") return shuffle_codec(configuration, type);
  if (std::optional<Codec> filter = filter_for(id, configuration, type)) return std::move(*filter);
  fail("it uses the unsupported codec \"{}\". Rewrite it with zstd, blosc, gzip, zlib or lz4",
       name);
}

Codec transpose_codec(const Shape& extents, const std::vector<std::size_t>& order) {
  return {[=](const Data& input, std::size_t /*limit*/) {
    const std::size_t size = element_size_in(input, extents);
    Data output(input.size());
    dynamic::copy_shared(input.data(), dynamic::whole(extents), strides_in(order, extents),
                         output.data(), dynamic::whole(extents), size);
    return output;
  }};
}

Codec big_endian_codec(const Shape& extents) {
  return {[=](Data input, std::size_t /*limit*/) {
    swap_bytes(input, element_size_in(input, extents));
    return input;
  }};
}

Shape strides_in(const std::vector<std::size_t>& order, const Shape& extents) {
  Shape strides(extents.size());
  Index stride = 1;
  for (std::size_t left = extents.size(); left > 0; --left) {
    const std::size_t axis = order[left - 1];
    strides[axis] = std::exchange(stride, stride * extents[axis]);
  }
  return strides;
}

Data undo(const std::vector<Codec>& codecs, Data data, std::size_t size) {
  std::size_t growth = 1;
  for (const Codec& codec : codecs) growth = std::min(growth * codec.growth, sizeof(double));
  const std::size_t limit =
      growth * (size + size / 64) + 1024;  // One compressor may follow another.
  for (std::size_t left = codecs.size(); left > 0; --left)
    data = codecs[left - 1].undo(std::move(data), limit);
  return data;
}

void swap_bytes(Data& data, std::size_t element_size) {
  for (std::size_t at = 0; at + element_size <= data.size(); at += element_size)
    std::reverse(&data[at], &data[at] + element_size);
}

Data compress_zstd(std::span<const std::byte> input, int level) {
  Data output(ZSTD_compressBound(input.size()));
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                     ZSTD_freeCCtx);
  if (!context) throw std::bad_alloc();
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, level);
  // Without it, most damage to a chunk decodes to other numbers.
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  const std::size_t size =
      ZSTD_compress2(context.get(), output.data(), output.size(), input.data(), input.size());
  if (ZSTD_isError(size) != 0) fail("cannot compress a chunk: {}", ZSTD_getErrorName(size));
  output.resize(size);
  return output;
}

Data shuffle_and_deflate(const Data& input, std::size_t element_size, int level) {
  const Data shuffled = transposed(input, input.size() / element_size);
  uLongf size = compressBound(shuffled.size());
  Data output(size);
  const int code =
      compress2(reinterpret_cast<Bytef*>(output.data()), &size,
                reinterpret_cast<const Bytef*>(shuffled.data()), shuffled.size(), level);
  if (code != Z_OK) fail("cannot compress a chunk: {}", zError(code));
  output.resize(size);
  return output;
}

}  // namespace tarn::files::zarr
