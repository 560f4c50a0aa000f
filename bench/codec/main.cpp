// Measures the block encoding on one core, beside zstd and LZ4.
//
//   bench-codec [baseline | avx2] [FILE.nc VARIABLE]...
#include <lz4.h>
#include <malloc.h>
#include <zstd.h>

#include <algorithm>
#include <chrono>

#include "base/simd/dispatch.hpp"
#include "inputs.hpp"

namespace tarn::bench {
namespace {

// Blocks are timed from memory rather than from a cache, as a worker meets them.
constexpr std::size_t kBytesTimed = std::size_t{96} << 20;

template <class Work>
double best_ns(Work work) {
  std::chrono::duration<double, std::nano> best = std::chrono::hours(1);
  for (int round = 0; round < 5; ++round) {
    const auto start = std::chrono::steady_clock::now();
    work();
    best = std::min<decltype(best)>(best, std::chrono::steady_clock::now() - start);
  }
  return best.count();
}

std::size_t zstd_size(Bytes values) {
  std::vector<char> out(ZSTD_compressBound(values.size()));
  return ZSTD_compress(out.data(), out.size(), values.data(), values.size(), 3);
}

std::size_t lz4_size(std::string_view values) {
  std::vector<char> out(LZ4_compressBound(static_cast<int>(values.size())));
  return LZ4_compress_default(values.data(), out.data(), static_cast<int>(values.size()),
                              static_cast<int>(out.size()));
}

// Puts the elements' first bytes together, then their second, as HDF5 and Blosc do.
std::vector<std::byte> shuffled(const Block& block) {
  const std::size_t size = size_of(block.shape.type);
  std::vector<std::byte> out(block.values.size());
  for (std::size_t i = 0; i < out.size(); ++i) {
    out[i % size * block.shape.elements() + i / size] = block.values.data()[i];
  }
  return out;
}

struct Copy {
  const Block* block = nullptr;
  std::vector<std::byte> values;
  Buffer encoded;
};

std::vector<Copy> copies_of(const Input& input) {
  std::vector<Copy> copies;
  for (std::size_t bytes = 0; bytes < kBytesTimed && copies.size() < 256;) {
    for (const Block& block : input.blocks) {
      copies.push_back({&block, {block.values.bytes().begin(), block.values.bytes().end()}});
      bytes += block.values.size();
    }
  }
  return copies;
}

void report(const Input& input) {
  std::vector<Copy> copies = copies_of(input);
  // A file's few blocks are repeated only to fill memory, so no fit may serve a second round.
  const std::size_t series = input.is_endless ? copies.size() : input.blocks.size();
  const double encoding = best_ns([&] {
    for (std::size_t first = 0; first < copies.size(); first += series) {
      codec::Encoder encoder;
      for (Copy& copy : std::span(copies).subspan(first, series))
        copy.encoded = encoder.encode(copy.block->shape, copy.values);
    }
  });
  const double decoding = best_ns([&] {
    for (Copy& copy : copies)
      TARN_CHECK(codec::decode(copy.block->shape, copy.encoded.bytes(), copy.values).ok());
  });
  double elements = 0, bytes = 0, ours = 0;
  for (const Copy& copy : copies) {
    TARN_CHECK(std::ranges::equal(copy.values, copy.block->values.bytes()));
    elements += copy.block->shape.elements();
    bytes += copy.values.size();
    ours += copy.encoded.size();
  }
  double raw = 0, zstd = 0, shuffled_zstd = 0, lz4 = 0;
  for (const Block& block : input.blocks) {
    raw += block.values.size();
    zstd += zstd_size(block.values.bytes());
    shuffled_zstd += zstd_size(shuffled(block));
    lz4 += lz4_size(block.values.text());
  }
  fmt::print("| {:18} | {:7} | {:.3f} | {:5.2f} | {:5.2f} | {:5.2f} | {:.3f} | {:.3f} | {:.3f} |\n",
             input.name, name_of(input.blocks.front().shape.type), ours / bytes,
             8 * ours / elements, encoding / elements, decoding / elements, zstd / raw,
             shuffled_zstd / raw, lz4 / raw);
}

}  // namespace
}  // namespace tarn::bench

int main(int count, char** words) {
  using tarn::simd::Level;
  mallopt(M_MMAP_THRESHOLD, 32 << 20);  // As in a worker.
  mallopt(M_TRIM_THRESHOLD, 128 << 20);
  std::vector<std::string> arguments(words + 1, words + count);
  if (arguments.size() % 2 == 1) {
    const Level wanted = arguments.front() == "avx2" ? Level::kAvx2 : Level::kBaseline;
    tarn::simd::set_level(std::min(wanted, tarn::simd::level()));
    arguments.erase(arguments.begin());
  }
  fmt::print(
      "| data | type | size | bits a value | encode, ns | decode, ns | zstd -3 | shuffle, zstd | "
      "LZ4 |\n|---|---|---|---|---|---|---|---|---|\n");
  for (const auto& input : tarn::bench::synthetic_inputs()) tarn::bench::report(input);
  for (std::size_t i = 0; i < arguments.size(); i += 2) {
    tarn::bench::report(tarn::bench::netcdf_input(arguments[i], arguments[i + 1]));
  }
}
