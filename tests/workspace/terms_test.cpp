// Float increments stay exact and few, whatever they are and whatever the thread's modes.
#include <gtest/gtest.h>

#include <cfenv>
#include <cmath>
#include <limits>
#include <random>

#include "tarn/detail/exact_sum.hpp"
#include "worker/workspace/increments.hpp"

namespace tarn::workspace {
namespace {

using detail::to_bits;

constexpr ElementType kType = ElementType::float64;
constexpr double kMax = std::numeric_limits<double>::max();
constexpr std::size_t kCount = 20'000;

// Adds them up both as an iteration and as a home does.
void expect_exact_and_few(const std::vector<double>& values, int rounding = FE_TONEAREST) {
  detail::ExactSum sum;
  for (const double value : values) sum.add(value);

  const detail::AnyDomain domain{1, Distribution::block, {1, 1, 1, 16}};
  const OpenArray array({.slot = 1, .type = kType, .layout = *layout::plan(domain, 1, 1)});
  Increments block(array.shape);
  Terms own;
  std::size_t most_in_block = 0, most_own = 0;
  std::fesetround(rounding);
  for (std::size_t k = 0; k < values.size(); ++k) {
    const Bits term = term_of(kType, to_bits(values[k]));
    merge_term(kType, own, term);
    block.add({{3}, {term}});
    if (k % 5000 == 0) block.add(block.take());
    most_in_block = std::max(most_in_block, block.count());
    most_own = std::max(most_own, own.size());
  }
  Bits in_block = 1;
  block.apply([](std::uint32_t) { return to_bits(-0.0); },
              [&](std::uint32_t, Bits value) { in_block = value; });
  const Bits in_own = add_terms(kType, to_bits(-0.0), own);
  EXPECT_EQ(std::fegetround(), rounding);
  std::fesetround(FE_TONEAREST);

  EXPECT_EQ(in_block, to_bits(sum.to_double()));
  EXPECT_EQ(in_own, to_bits(sum.to_double()));
  EXPECT_LT(most_in_block, 500);
  EXPECT_LT(most_own, 100);
}

// They cancel, but for the first.
std::vector<double> of_every_size(double first) {
  std::mt19937_64 random(1);
  std::vector<double> values{first};
  while (values.size() < kCount) {
    const auto value = detail::from_bits<double>(random());
    if (std::isfinite(value)) values.insert(values.end(), {value, -value});
  }
  std::ranges::shuffle(values, random);
  return values;
}

TEST(Terms, SwallowAllElseOnceOneIsNotFinite) {
  for (const double special : {std::nan("7"), -std::nan(""), HUGE_VAL, -HUGE_VAL}) {
    std::vector<double> values = of_every_size(1);
    for (std::size_t k = 100; k < values.size(); k += 2) values[k] = special;
    expect_exact_and_few(values);
    values.push_back(HUGE_VAL);
    expect_exact_and_few(values);
  }
}

TEST(Terms, HoldSumsBeyondTheRangeOfDoubles) {
  for (const double large : {kMax, -kMax, 0x1.8p1022}) {
    std::vector<double> values(kCount, large);
    expect_exact_and_few(values);
    values.insert(values.end(), kCount - 1, -large);
    expect_exact_and_few(values);
    values.insert(values.end(), {0x1p-1074, -large});
    expect_exact_and_few(values);
  }
}

TEST(Terms, OfEverySizeAreExactInEveryRoundingMode) {
  for (const int rounding : {FE_TONEAREST, FE_UPWARD, FE_DOWNWARD, FE_TOWARDZERO})
    for (const double left : {0.0, 0x1p-1074, 1e-40, -kMax})
      expect_exact_and_few(of_every_size(left), rounding);
}

}  // namespace
}  // namespace tarn::workspace
