// Blocks that were saved long ago must still decode. The files in stored/ are never rewritten.
#include <gtest/gtest.h>

#include <fstream>

#include "base/simd/dispatch.hpp"
#include "codec/blocks.hpp"

namespace tarn::codec {
namespace {

// Only basic arithmetic, which gives the same bits everywhere.
double hill(int i, int j, int k, int l) {
  return 900.0 / (300 + (i - 1) * (i - 1) + (j - 4) * (j - 4) + (k - 5) * (k - 5) + l * l);
}

// Checks `name` as each version wrote it, on each instruction set.
void expect_stored(const std::string& name, const TestBlock& block) {
  for (const int version : {2, 3}) {
    std::ifstream file(fmt::format(STORED "/{}/{}", version, name), std::ios::binary);
    const std::string bytes(std::istreambuf_iterator<char>(file), {});
    ASSERT_TRUE(bytes.starts_with(static_cast<char>(version)));
    for (const simd::Level level : simd::supported_levels()) {
      simd::set_level(level);
      std::vector<std::byte> decoded(block.values.size());
      const Status status = decode(block.shape, std::as_bytes(std::span(bytes)), decoded);
      ASSERT_TRUE(status.ok()) << status.message;
      EXPECT_TRUE(decoded == block.values) << "version " << version;
    }
  }
}

TEST(StoredFormat, SmoothOnFourAxes) {
  expect_stored("smooth", make_block<double>({3, 9, 10, 11}, hill));
}

TEST(StoredFormat, MaskedWithTails) {
  expect_stored("masked", make_block<float>({1, 1, 21, 40}, [](int i, int j, int k, int l) {
                  return k < 3 && l > 9 ? 1e20F : static_cast<float>(hill(i, j, k, l) - 1);
                }));
}

TEST(StoredFormat, NearALattice) {
  expect_stored("lattice", make_block<double>({1, 1, 20, 30}, [](auto... index) {
                  return static_cast<int>(300 * hill(index...)) * 0.0137 + 250.1;
                }));
}

TEST(StoredFormat, OrderedBits) {
  expect_stored("ordered", make_block<float>({1, 1, 8, 90}, [](int i, int j, int k, int l) {
                  return static_cast<float>(std::ldexp(-hill(i, j, k, l), -l));
                }));
}

TEST(StoredFormat, ALongRowOfIntegers) {
  expect_stored("row", make_block<std::int16_t>({1, 1, 1, 1501}, [](int, int, int, int l) {
                  return static_cast<std::int16_t>(l * l / 100 - 9000);
                }));
}

TEST(StoredFormat, RawAndConstant) {
  expect_stored("raw", make_block<double>({1, 1, 1, 3}, hill));
  expect_stored("constant", make_block<float>({2, 3, 4, 5}, [](auto...) { return 1.5F; }));
}

}  // namespace
}  // namespace tarn::codec
