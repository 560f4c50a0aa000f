#include "files/zarr_codecs.hpp"

#include <absl/strings/strip.h>
#include <blosc.h>
#include <lz4.h>
#include <zlib.h>
#include <zstd.h>

#include <boost/crc.hpp>
#include <cstring>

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

Data undo_crc32c(Data input, std::size_t /*limit*/) {
  std::uint32_t stored = 0;
  if (input.size() < sizeof stored) damaged("crc32c");
  std::memcpy(&stored, &input[input.size() - sizeof stored], sizeof stored);
  input.resize(input.size() - sizeof stored);
  boost::crc_optimal<32, 0x1EDC6F41, 0xFFFFFFFF, 0xFFFFFFFF, true, true> crc;
  crc.process_bytes(input.data(), input.size());
  if (crc.checksum() != stored) damaged("crc32c");
  return input;
}

Data undo_shuffle(const Data& input, std::size_t element_size) {
  if (element_size <= 1) return input;
  if (input.size() % element_size != 0) damaged("shuffle");
  const std::size_t count = input.size() / element_size;
  Data output(input.size());
  for (std::size_t k = 0; k < count; ++k) {
    for (std::size_t byte = 0; byte < element_size; ++byte)
      output[k * element_size + byte] = input[byte * count + k];
  }
  return output;
}

}  // namespace

Codec codec_for(const std::string& name, const Json& configuration) {
  const absl::string_view id = absl::StripPrefix(name, "numcodecs.");
  if (id == "zstd") return undo_zstd;
  if (id == "gzip" || id == "zlib") return undo_deflate;
  if (id == "blosc") return undo_blosc;
  if (id == "lz4") return undo_lz4;
  if (name == "crc32c") return undo_crc32c;
  if (id == "bitround") return [](Data input, std::size_t) { return input; };
  if (id == "shuffle") {
    const auto size = configuration.value("elementsize", std::size_t{4});
    return [size](const Data& input, std::size_t) { return undo_shuffle(input, size); };
  }
  fail("it uses the unsupported codec \"{}\". Rewrite it with zstd, blosc, gzip, zlib or lz4",
       name);
}

Data undo(const std::vector<Codec>& codecs, Data data, std::size_t limit) {
  for (std::size_t left = codecs.size(); left > 0; --left)
    data = codecs[left - 1](std::move(data), limit);
  return data;
}

Data compress_zstd(std::span<const std::byte> input) {
  Data output(ZSTD_compressBound(input.size()));
  const std::size_t size =
      ZSTD_compress(output.data(), output.size(), input.data(), input.size(), 1);
  if (ZSTD_isError(size) != 0) fail("cannot compress a chunk: {}", ZSTD_getErrorName(size));
  output.resize(size);
  return output;
}

}  // namespace tarn::files::zarr
