// Reductions give the same bits however the work is divided.
#include <cmath>
#include <limits>

#include "scenario.hpp"

namespace tarn::scenario {
namespace {

using ::testing::IsNan;

constexpr double kNan = std::numeric_limits<double>::quiet_NaN();

std::vector<Domain<2>> layouts_of(const Domain<2>& grid) {
  return {grid, grid.distributed(Distribution::block_cyclic, {7, 13}),
          grid.distributed(Distribution::cyclic)};
}

template <class Operator>
auto reduce_values(const Operator& how, const std::vector<double>& values) {
  return reduce(
      spread(std::ssize(values), 1), how,
      [](Index i, const std::vector<double>& given) { return given[i]; }, values);
}

TEST(Reductions, SumFloatsExactlyAndRoundOnce) {
  for (const Domain<2>& grid : layouts_of(Domain{300, 211})) {
    EXPECT_EQ(
        reduce(grid, sum, [](Index y, Index) { return y == 0     ? 1e300
                                                      : y == 299 ? -1e300
                                                                 : 0.5; }),
        298 * 211 * 0.5);
    EXPECT_EQ(reduce(grid, sum, [](Index y, Index x) { return y + x == 0 ? 0x1p24F : 0.5F; }),
              0x1p24F + 31650);
  }
  EXPECT_TRUE(std::signbit(reduce_values(sum, {-0.0, -0.0})));
  EXPECT_THAT(reduce_values(sum, {HUGE_VAL, 1, -HUGE_VAL}), IsNan());
}

TEST(Reductions, SumIntegersInSixtyFourBits) {
  EXPECT_EQ(reduce(spread(1000), sum, [](Index) { return std::int8_t{1}; }), 1000);
  EXPECT_EQ(reduce(spread(1000), mean, [](Index) { return INT64_MIN; }), -0x1p63);
}

TEST(Reductions, FindTheFirstExtreme) {
  for (const Domain<2>& grid : layouts_of(Domain{300, 211})) {
    const auto [low, high] = reduce(grid, std::tuple(minloc, maxloc), [](Index y, Index x) {
      return y + x == 400 ? -3 : x == 100 && y > 250 ? 9 : 0;
    });
    EXPECT_EQ(std::pair(low.value, low.index), std::pair(-3, Point<2>{190, 210}));
    EXPECT_EQ(std::pair(high.value, high.index), std::pair(9, Point<2>{251, 100}));
  }
  EXPECT_TRUE(std::signbit(reduce_values(min, {0.0, -0.0, 0.0})));
  EXPECT_FALSE(std::signbit(reduce_values(max, {-0.0, 0.0, -0.0})));
}

TEST(Reductions, SpreadNanOrSkipIt) {
  const std::vector<double> values{3, kNan, -1, 4, kNan};
  const auto [total, average, least, most] =
      reduce_values(std::tuple(sum, mean, min, maxloc), values);
  EXPECT_THAT((std::array{total, average, least, most.value}), Each(IsNan()));
  EXPECT_EQ(most.index[0], 1);
  const std::tuple skipping(nansum, nanmean, nancount, nanmin, nanmax);
  EXPECT_EQ(reduce_values(skipping, values), std::tuple(6.0, 2.0, Index{3}, -1.0, 4.0));
  EXPECT_THAT(reduce_values(skipping, {kNan, kNan}),
              ::testing::FieldsAre(0, IsNan(), 0, IsNan(), IsNan()));
  const auto [low, high] = reduce_values(std::tuple(nanminloc, nanmaxloc), values);
  EXPECT_EQ(std::pair(low.index[0], high.index[0]), std::pair(Index{2}, Index{3}));
}

TEST(Reductions, OfNothingHaveASumButNoExtreme) {
  EXPECT_EQ(reduce_values(sum, {}), 0);
  EXPECT_THAT(reduce_values(std::tuple(sum, nancount, mean), {}),
              ::testing::FieldsAre(0, 0, IsNan()));
  EXPECT_THAT(error_from([] { reduce_values(std::tuple(sum, min), {}); }),
              HasSubstr("empty domain"));
}

// Rounded addition is not associative, so this shows the order. It is fixed for good.
TEST(Reductions, ApplyAUsersOperatorInAnOrderFixedByIndex) {
  const auto value = [](Index position) {
    return 1.0 / static_cast<double>(1 + mix(position, 0) % 1000);
  };
  std::vector<double> chunks(11);
  for (Index position = 0; position < 100 * 211; ++position)
    chunks[position / 2048] += value(position);
  const auto four = [&](int k) {
    return (chunks[k] + chunks[k + 1]) + (chunks[k + 2] + chunks[k + 3]);
  };
  const double expected = (four(0) + four(4)) + (chunks[8] + chunks[9]) + chunks[10];
  for (const Domain<2>& grid : layouts_of(Domain{100, 211}))
    EXPECT_EQ(reduce(grid, std::plus<>(), [=](Index y, Index x) { return value(y * 211 + x); }),
              expected);
}

TEST(Reductions, FailIfTheirOperatorDoes) {
  const auto a = fresh<Index>("a", spread(100));
  const auto identity = [](Index i) { return i; };
  const auto throwing = [](Index, Index) -> Index { throw std::runtime_error("no"); };
  EXPECT_THAT(error_from([&] { reduce(a.domain(), throwing, identity); }), HasSubstr("threw: no"));
  const auto reading = [=](Index, Index i) -> Index { return a(i); };
  EXPECT_THAT(error_from([&] { reduce(a.domain(), reading, identity); }),
              HasSubstr("can't use arrays"));
}

TEST(Reductions, WriteNothingIfTheirOperatorFailsAtTheVeryEnd) {
  const auto a = fresh<Index>("a", spread(6000));
  const auto count = [](Index left, Index right) {
    if (left + right == 6000) throw std::runtime_error("too many");
    return left + right;
  };
  EXPECT_THAT(error_from([&] { reduce(a.domain(), count, [=](Index i) { return a(i) = 1; }); }),
              HasSubstr("too many"));
  EXPECT_EQ(reduce(a.domain(), sum, [=](Index i) { return a(i); }), 0);
}

TEST(Reductions, RunAlongChosenAxes) {
  constexpr Index kDays = 37, kRows = 21, kColumns = 45;
  const auto cube = Domain{kDays, kRows, kColumns}.distributed(Distribution::block, {8, 8, 8});
  const auto a = fresh<double>("a", cube);
  const auto value = [](Index t, Index y, Index x) {
    return static_cast<double>(mix(t * 99 + y, x) % 1000);
  };
  forall(cube, [=](Index t, Index y, Index x) { a(t, y, x) = value(t, y, x); });
  const auto element = [=](Index t, Index y, Index x) { return a(t, y, x); };

  const auto totals =
      fresh<float>("totals", Domain{kRows, kColumns}.distributed(Distribution::cyclic));
  const auto peaks = fresh<double>("peaks", Domain{kDays});
  const auto lasts = fresh<double>("lasts", spread(kRows, 2));
  reduce(cube, along(totals, 0), sum, element);
  reduce(cube, along(peaks, 2, 1), max, element);
  reduce(
      cube, along(lasts, 0, 2), [](double, double later) { return later; }, element);

  std::vector<float> expected_totals(kRows * kColumns);
  std::vector<double> expected_peaks(kDays), expected_lasts(kRows);
  for (Index position = 0; position < cube.size(); ++position) {
    const Index t = position / (kRows * kColumns), y = position / kColumns % kRows;
    const double here = expected_lasts[y] = value(t, y, position % kColumns);
    expected_totals[position % (kRows * kColumns)] += static_cast<float>(here);
    expected_peaks[t] = std::max(expected_peaks[t], here);
  }
  EXPECT_EQ(totals.get(), expected_totals);
  EXPECT_EQ(peaks.get(), expected_peaks);
  EXPECT_EQ(lasts.get(), expected_lasts);

  for (const int axis : {-1, 1, 3})
    EXPECT_THAT(error_from([&] { reduce(cube, along(totals, axis), sum, element); }),
                HasSubstr("along axes"));
}

}  // namespace
}  // namespace tarn::scenario
