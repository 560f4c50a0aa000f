#include "base/codec/codec.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/mman.h>

#include <cfenv>

#include "base/simd/dispatch.hpp"
#include "codec/blocks.hpp"

#ifdef __x86_64__
#include <xmmintrin.h>
#endif

namespace tarn::codec {
namespace {

bool decodes_to(const TestBlock& block, Bytes encoded) {
  std::vector<std::byte> decoded(block.values.size(), std::byte{0x5a});
  return decode(block.shape, encoded, decoded).ok() && decoded == block.values;
}

// Checks the round trip too.
double bits_a_value(const TestBlock& block) {
  const Buffer encoded = encode(block.shape, block.values);
  EXPECT_TRUE(decodes_to(block, encoded.bytes()));
  return 8.0 * encoded.size() / block.shape.elements();
}

TEST(Codec, WhatAnyInstructionSetEncodesEveryOtherDecodes) {
  const auto levels = simd::supported_levels();
  for (int seed = 0; seed < 3000; ++seed) {
    std::mt19937_64 random(seed);
    const TestBlock block = random_block(random, seed % 50 == 0 ? 150000 : 6000);
    simd::set_level(levels[seed % levels.size()]);
    const Buffer encoded = encode(block.shape, block.values);
    ASSERT_LE(encoded.size(), block.values.size() + 27) << "seed " << seed;
    for (const simd::Level level : levels) {
      simd::set_level(level);
      ASSERT_TRUE(decodes_to(block, encoded.bytes())) << "seed " << seed;
    }
  }
}

TEST(Codec, TheProcessorsFloatingPointModesChangeNoValue) {
  for (int seed = 0; seed < 1000; ++seed) {
    std::mt19937_64 random(seed);
    const TestBlock block = random_block(random, 3000);
    const Buffer in_usual_modes = encode(block.shape, block.values);
    std::fesetround(FE_UPWARD);
#ifdef __x86_64__
    _mm_setcsr(_mm_getcsr() | 0x8040);  // Flushes subnormals, as -ffast-math does.
#endif
    const Buffer in_odd_modes = encode(block.shape, block.values);
    const bool decoded = decodes_to(block, in_usual_modes.bytes());
    std::fesetenv(FE_DFL_ENV);
    ASSERT_TRUE(decoded && decodes_to(block, in_odd_modes.bytes())) << "seed " << seed;
  }
}

TEST(Codec, TheLargestBlocksOfEveryShape) {
  constexpr std::uint32_t kMost = kMaxBlockElements;
  for (const Extents& extents :
       {Extents{1, 1, 1, kMost}, Extents{kMost, 1, 1, 1}, Extents{1, 1, kMost / 2, 2},
        Extents{2, 1, 1, kMost / 2 - 1}, Extents{32, 64, 32, 32}}) {
    const auto smooth = [](auto... index) { return static_cast<float>(5 + wave(index...)); };
    EXPECT_LT(bits_a_value(make_block<float>(extents, smooth)), 16);
  }
}

TEST(Codec, BytesNeedNotBeAligned) {
  const TestBlock block = make_block<double>({1, 9, 30, 31}, wave);
  const auto shifted = [](Bytes bytes) {
    std::vector<std::byte> copy(bytes.size() + 1);
    std::ranges::copy(bytes, copy.begin() + 1);
    return copy;
  };
  auto values = shifted(block.values);
  const auto encoded = shifted(encode(block.shape, Bytes(values).subspan(1)).bytes());
  std::ranges::fill(values, std::byte{0});
  ASSERT_TRUE(decode(block.shape, Bytes(encoded).subspan(1), std::span(values).subspan(1)).ok());
  EXPECT_EQ(values, shifted(block.values));
}

// A write past the end might put back what was there, and so show only as a race.
TEST(Codec, DecodingTouchesNothingPastTheValues) {
  constexpr std::size_t kRoom = 1 << 20, kGuard = 1 << 16;
  auto* const memory = static_cast<std::byte*>(
      mmap(nullptr, kRoom + kGuard, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  ASSERT_EQ(mprotect(memory + kRoom, kGuard, PROT_NONE), 0);
  for (const simd::Level level : simd::supported_levels()) {
    simd::set_level(level);
    for (std::uint32_t width = 1; width <= 72; ++width) {
      const TestBlock block = make_block<double>({2, 9, 30, width}, wave);
      const std::span values = std::span(memory, kRoom).last(block.values.size());
      ASSERT_TRUE(decode(block.shape, encode(block.shape, block.values).bytes(), values).ok());
      ASSERT_TRUE(std::ranges::equal(values, block.values)) << width;
    }
  }
  munmap(memory, kRoom + kGuard);
}

// Each series trains the encoder on one block, and then gives it a copy with something changed.
TEST(CodecSeries, ABlockThatBreaksThePatternIsStillExact) {
  const auto levels = simd::supported_levels();
  for (int seed = 0; seed < 1500; ++seed) {
    std::mt19937_64 random(seed);
    simd::set_level(levels[seed % levels.size()]);
    const TestBlock usual = random_block(random, 3000);
    Encoder encoder;
    for (int round = 0; round < 3; ++round)
      ASSERT_TRUE(decodes_to(usual, encoder.encode(usual.shape, usual.values).bytes()));
    TestBlock odd = usual;
    with_element_type(usual.shape.type, [&]<class T>(T) {
      const std::size_t at = random() % usual.shape.elements();
      const auto flipped =
          load<BitsOf<T>>(odd.values.data(), at) ^ Word { 1 } << random() % (8 * sizeof(T));
      if (seed % 5 == 0) {
        odd = random_block_of<T>(random, usual.shape.extents);
      } else if (seed % 5 < 3) {
        store(odd.values.data(), at, special_value<T>(random));
      } else {
        store(odd.values.data(), at, static_cast<BitsOf<T>>(flipped));
      }
    });
    ASSERT_TRUE(decodes_to(odd, encoder.encode(odd.shape, odd.values).bytes())) << "seed " << seed;
  }
  simd::set_level(levels.back());
}

TEST(CodecSeries, UnlikeBlocksCostLittleMoreThanAlone) {
  std::mt19937_64 random(1);
  std::normal_distribution<double> normal;
  Encoder encoder;
  double alone = 0;
  double in_series = 0;
  for (int i = 0; i < 120; ++i) {
    const double noise = i / 20 % 2 == 0 ? 1e-11 : 1;
    const TestBlock block = make_block<double>({1, 16, 16, 32}, [&](auto... at) {
      return 300 + 20 * wave(at...) + noise * normal(random);
    });
    alone += encode(block.shape, block.values).size();
    in_series += encoder.encode(block.shape, block.values).size();
  }
  EXPECT_LT(in_series, 1.02 * alone);
}

constexpr Extents kBox{1, 32, 64, 64};

TEST(CodecSize, SmoothFieldsBeatFirstDifferences) {
  const auto warm = [](auto... index) { return 256 + 20 * wave(index...); };
  EXPECT_LT(bits_a_value(make_block<double>(kBox, warm)), 16);
}

TEST(CodecSize, NoiseCostsLittleMoreThanItsEntropy) {
  std::mt19937_64 random(1);
  std::normal_distribution<double> normal(1e12, 1 << 20);
  const auto noise = [&](auto...) { return static_cast<std::int64_t>(normal(random)); };
  EXPECT_LT(bits_a_value(make_block<std::int64_t>(kBox, noise)), 22.05 + 0.3);
}

TEST(CodecSize, RandomBitsAreStoredRaw) {
  std::mt19937_64 random(1);
  const TestBlock block = make_block<std::uint64_t>(kBox, [&](auto...) { return random(); });
  EXPECT_TRUE(
      encode(block.shape, block.values).text().ends_with(Buffer(nullptr, block.values).text()));
}

TEST(CodecSize, ConstantRegionsAndMasksAreNearlyFree) {
  EXPECT_LT(bits_a_value(make_block<double>(kBox, [](auto...) { return NAN; })), 0.01);
  std::mt19937_64 random(1);
  const auto noise = [&] { return 260 + static_cast<float>(random() % (1 << 20)) / (1 << 15); };
  for (const float fill : {0.0F, 1e20F, NAN}) {
    const auto half = [&](int, int, int y, int) { return y < 32 ? noise() : fill; };
    EXPECT_LT(bits_a_value(make_block<float>(kBox, half)), 10.7) << fill;
    const auto sparse = [&](auto...) { return random() % 100 == 0 ? noise() : fill; };
    EXPECT_LT(bits_a_value(make_block<float>(kBox, sparse)), 0.45) << fill;
  }
}

TEST(CodecSize, ValuesUnpackedFromInt16CostLittleMoreThanThose) {
  std::mt19937_64 random(1);
  const auto unpacked = [&](auto...) {
    return static_cast<std::int16_t>(random()) * 0.00157 + 26.9;
  };
  EXPECT_LT(bits_a_value(make_block<double>(kBox, unpacked)), 22);
}

TEST(CodecSize, WidenedFloatsCostWhatFloatsDo) {
  const auto narrow = [](auto... index) { return static_cast<float>(wave(index...)); };
  EXPECT_NEAR(bits_a_value(make_block<double>(kBox, narrow)),
              bits_a_value(make_block<float>(kBox, narrow)), 0.2);
}

TEST(CodecRefuses, InvalidShapes) {
  EXPECT_TRUE(is_valid({ElementType::int8, {1, 1, 1, 1}}));
  EXPECT_FALSE(is_valid({static_cast<ElementType>(10), {1, 1, 1, 1}}));
  EXPECT_FALSE(is_valid({ElementType::int8, {1, 0, 1, 1}}));
  EXPECT_FALSE(is_valid({ElementType::int8, {1, 1, 1, kMaxBlockElements + 1}}));
  EXPECT_FALSE(is_valid({ElementType::int8, {1 << 16, 1 << 16, 1 << 16, 1 << 16}}));
}

TEST(CodecRefuses, AnotherShapeOrVersion) {
  TestBlock block = make_block<double>({1, 1, 20, 30}, wave);
  std::string encoded(encode(block.shape, block.values).text());
  const Bytes bytes = std::as_bytes(std::span(encoded));
  EXPECT_EQ(decode({ElementType::float64, {1, 1, 30, 20}}, bytes, block.values).code,
            Code::kCorrupt);
  encoded[0] = 99;
  EXPECT_THAT(decode(block.shape, bytes, block.values).message, testing::HasSubstr("encoding 99"));
}

// A damaged block may decode to other values, since checksums are the blob store's job.
TEST(CodecRefuses, TruncatedBytesAndSurvivesDamagedOnes) {
  for (int seed = 0; seed < 400; ++seed) {
    std::mt19937_64 random(seed);
    TestBlock block = random_block(random, 3000);
    const Buffer encoded = encode(block.shape, block.values);
    for (int round = 0; round < 100; ++round) {
      std::vector<std::byte> bytes(encoded.bytes().begin(), encoded.bytes().end());
      for (int left = 1 + round % 3; left > 0; --left) {
        const std::size_t range =
            round % 2 == 0 ? bytes.size() : std::min<std::size_t>(bytes.size(), 150);
        bytes[random() % range] ^=
            static_cast<std::byte>(round % 4 < 2 ? random() : 1U << random() % 8);
      }
      EXPECT_THAT(decode(block.shape, bytes, block.values).code,
                  testing::AnyOf(Code::kOk, Code::kCorrupt));
    }
    const Bytes truncated = encoded.bytes().first(random() % encoded.size());
    ASSERT_EQ(decode(block.shape, truncated, block.values).code, Code::kCorrupt) << "seed " << seed;
  }
}

}  // namespace
}  // namespace tarn::codec
