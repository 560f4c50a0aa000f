#include "tarn/detail/exact_sum.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <boost/multiprecision/cpp_int.hpp>
#include <cfenv>
#include <cmath>
#include <random>
#include <vector>

#include "base/simd/dispatch.hpp"

#ifdef __x86_64__
#include <xmmintrin.h>
#endif

namespace tarn::detail {
namespace {

using Limits = std::numeric_limits<double>;
constexpr double kInfinity = Limits::infinity();

struct Rounded {
  double wide = 0;
  float narrow = 0;
};

using boost::multiprecision::cpp_int;
constexpr int kScale = 1200;

// Rounds total / 2^kScale by the definition.
template <class Float>
Float round_scaled(const cpp_int& total) {
  using L = std::numeric_limits<Float>;
  if (total == 0) return 0;
  const cpp_int size = abs(total);
  const int last_place =
      std::max(static_cast<int>(msb(size)) + 1, L::min_exponent + kScale) - L::digits;
  const cpp_int unit = cpp_int(1) << last_place;
  const cpp_int twice_rest = size % unit * 2;
  auto units = static_cast<std::uint64_t>(size / unit);
  if (twice_rest > unit || (twice_rest == unit && units % 2 == 1)) ++units;
  const auto result =
      static_cast<Float>(std::ldexp(static_cast<double>(units), last_place - kScale));
  return total < 0 ? -result : result;
}

Rounded reference(const std::vector<double>& terms) {
  cpp_int total = 0;
  for (const double term : terms) {
    int exponent = 0;
    const double fraction = std::frexp(term, &exponent);
    cpp_int scaled = static_cast<std::int64_t>(std::ldexp(std::abs(fraction), 53));
    scaled <<= exponent - 53 + kScale;
    if (term < 0) scaled = -scaled;
    total += scaled;
  }
  return {round_scaled<double>(total), round_scaled<float>(total)};
}

void expect_bits(Rounded got, Rounded wanted) {
  EXPECT_EQ(std::bit_cast<std::uint64_t>(got.wide), std::bit_cast<std::uint64_t>(wanted.wide))
      << got.wide << " for " << wanted.wide;
  EXPECT_EQ(std::bit_cast<std::uint32_t>(got.narrow), std::bit_cast<std::uint32_t>(wanted.narrow))
      << got.narrow << " for " << wanted.narrow;
}

Rounded rounded(const ExactSum& sum) { return {sum.to_double(), sum.to_float()}; }

// Checks every way to sum the terms.
void expect_sum(const std::vector<double>& terms, Rounded wanted) {
  ExactSum bulk;
  bulk.add(terms.data(), terms.size());
  expect_bits(rounded(bulk), wanted);

  std::array<ExactSum, 2> halves{};
  for (std::size_t i = terms.size(); i-- > 0;) halves.at(i % 2).add(terms[i]);
  halves[0].merge(halves[1]);
  expect_bits(rounded(halves[0]), wanted);

  expect_bits(
      {exact_sum(terms.data(), terms.size()), exact_sum_to_float(terms.data(), terms.size())},
      wanted);
}

// Also with enough -0 terms, which change no sum that has terms, to reach the vector loops.
void expect_padded_sum(std::vector<double> terms, Rounded wanted) {
  expect_sum(terms, wanted);
  terms.resize(100, -0.0);
  expect_sum(terms, wanted);
}

// Finite, nonzero values with few enough significant bits that ties and cancellation are common.
template <class Float>
std::vector<Float> random_terms(std::mt19937_64& random, std::size_t count) {
  using L = std::numeric_limits<Float>;
  const int lowest = L::min_exponent - L::digits;
  const int fields = L::max_exponent - lowest;
  const auto spread = 1 + random() % (std::uint64_t{1} << random() % 12);
  const int base = static_cast<int>(random() % (fields + 100)) - 100;
  const auto bits = 1 + random() % L::digits;
  std::vector<Float> terms(count);
  for (Float& term : terms) {
    const auto significand = static_cast<Float>(random() >> (64 - bits) | 1);
    const int exponent = std::clamp(lowest + base + static_cast<int>(random() % spread), lowest,
                                    L::max_exponent - static_cast<int>(bits));
    term = std::ldexp(random() % 2 == 0 ? significand : -significand, exponent);
  }
  return terms;
}

TEST(ExactSum, FewRandomTermsMatchBigIntegers) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 20000 && !HasFailure(); ++round) {
    const auto terms = random_terms<double>(random, 1 + random() % 10);
    expect_sum(terms, reference(terms));
    const auto floats = random_terms<float>(random, 1 + random() % 10);
    const std::vector<double> widened(floats.begin(), floats.end());
    expect_sum(widened, reference(widened));
  }
}

TEST(ExactSum, LongRunsMatchBigIntegersOnEveryInstructionSet) {
  for (const simd::Level level : simd::supported_levels()) {
    SCOPED_TRACE(static_cast<int>(level));
    simd::set_level(level);
    std::mt19937_64 random(2);
    for (int round = 0; round < 150 && !HasFailure(); ++round) {
      auto terms = random_terms<double>(random, random() % 3000);
      expect_sum(terms, reference(terms));
      // Cancelling all but the smallest term shows up any low bit that was lost.
      std::ranges::sort(terms, {}, [](double term) { return std::abs(term); });
      for (std::size_t i = terms.size(); i-- > 1;) terms.push_back(-terms[i]);
      std::ranges::shuffle(terms, random);
      expect_sum(terms, reference(terms));

      const auto floats = random_terms<float>(random, random() % 3000);
      ExactSum sum;
      sum.add(floats.data(), floats.size());
      expect_bits(rounded(sum), reference({floats.begin(), floats.end()}));
    }
  }
}

TEST(ExactSum, FullRunsOfTheLargestSignificandDoNotOverflow) {
  for (const double value : {0x1.fffffffffffffp0, -0x1.fffffffffffffp0, Limits::max()}) {
    const std::vector<double> terms(4099, value);
    expect_sum(terms, reference(terms));
  }
}

TEST(ExactSum, RoundsOnce) {
  expect_padded_sum({1, 0x1p-53}, {1, 1});
  expect_padded_sum({1, 0x1p-53, Limits::denorm_min()}, {1 + 0x1p-52, 1});
  expect_padded_sum({1, 0x1p-24, 0x1p-60}, {1 + 0x1p-24, 1 + 0x1p-23F});
  expect_padded_sum({1, 0x3p-24, -0x1p-60}, {1 + 0x3p-24, 1 + 0x1p-23F});
}

TEST(ExactSum, OnlyTheResultCanOverflow) {
  constexpr float kFloatInfinity = std::numeric_limits<float>::infinity();
  expect_padded_sum({Limits::max(), Limits::max(), -Limits::max(), -Limits::max(), 3}, {3, 3});
  expect_padded_sum({Limits::max(), 0x1p969}, {Limits::max(), kFloatInfinity});
  expect_padded_sum({-Limits::max(), -0x1p970}, {-kInfinity, -kFloatInfinity});
}

TEST(ExactSum, InfinitiesAndNans) {
  const Rounded nan{Limits::quiet_NaN(), std::numeric_limits<float>::quiet_NaN()};
  expect_padded_sum({-std::bit_cast<double>(0x7ff8000000000001)}, nan);
  expect_padded_sum({1, -kInfinity}, {-kInfinity, -std::numeric_limits<float>::infinity()});
  expect_padded_sum({kInfinity, 1, -kInfinity}, nan);
  expect_padded_sum({1, std::bit_cast<double>(0xfff0000000000123)}, nan);
}

TEST(ExactSum, SignedZeros) {
  expect_sum({}, {0.0, 0.0F});
  expect_padded_sum({-0.0, -0.0}, {-0.0, -0.0F});
  expect_padded_sum({-0.0, 0.0}, {0.0, 0.0F});
  expect_padded_sum({-1, 1}, {0.0, 0.0F});
  expect_padded_sum({-0x1p-200}, {-0x1p-200, -0.0F});
}

TEST(ExactSum, IgnoresTheRoundingMode) {
  std::fesetround(FE_UPWARD);
  expect_padded_sum({1, 0x1p-60}, {1, 1});
  std::fesetround(FE_TONEAREST);
}

TEST(ExactSum, KeepsTheLastBitAtEveryDepthInEveryRoundingMode) {
  for (const int top : {-901, -900, 0, 900, 901}) {
    for (int depth = 40; depth < 56; ++depth) {
      for (const int mode : {FE_UPWARD, FE_DOWNWARD, FE_TOWARDZERO, FE_TONEAREST}) {
        const double large = std::ldexp(0x1.fffffffffffffp0, top);
        const double small = std::ldexp(0x1.0000000000001p0, top - depth);
        std::vector<double> terms(1024, large);
        std::fill(terms.begin() + 511, terms.end(), -large);
        terms[1022] = -small;
        terms[1023] = 0;
        const Rounded wanted = reference(terms);
        std::fesetround(mode);
        ExactSum sum;
        sum.add(terms.data(), terms.size());
        const Rounded got = rounded(sum);
        std::fesetround(FE_TONEAREST);
        expect_bits(got, wanted);
      }
    }
  }
}

#ifdef __x86_64__
TEST(ExactSum, IgnoresFlushingToZero) {
  std::mt19937_64 random(3);
  for (int round = 0; round < 3000 && !HasFailure(); ++round) {
    const auto terms = random_terms<double>(random, 1 + random() % 40);
    const Rounded wanted = reference(terms);
    _mm_setcsr(_mm_getcsr() | 0x8040);  // As linking with -ffast-math does.
    expect_sum(terms, wanted);
    std::fesetenv(FE_DFL_ENV);
  }
}
#endif

TEST(ExactSum, CarriesSurviveHugeCounts) {
  ExactSum sum;
  sum.add(-0x1.fffffffffffffp0);
  for (int doubling = 0; doubling < 62; ++doubling) sum.merge(ExactSum(sum));
  EXPECT_EQ(sum.to_double(), -0x1.fffffffffffffp62);
}

}  // namespace
}  // namespace tarn::detail
