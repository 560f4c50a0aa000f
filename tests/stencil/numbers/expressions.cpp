// An element among numbers of other types gives what a number of its own type would.
#include <cmath>
#include <complex>

#include "../serial.hpp"

namespace tarn::scenario {
namespace {

template <class Mine, class Other>
concept Chooses = requires(bool c, Mine (*mine)(), Other other) {
  c ? mine() : other;
};

// Whichever side the element is on, the choice has the numbers' type or does not compile.
template <class T, class Other>
constexpr bool chooses_as_a_number() {
  using Mine = Element<T, 1>;
  using Wanted = std::common_type_t<T, Other>;
  if constexpr (Chooses<Mine, Other>) {
    return std::is_same_v<decltype(true ? std::declval<Mine>() : Other{}), Wanted> &&
           std::is_same_v<decltype(true ? Other{} : std::declval<Mine>()), Wanted>;
  } else {
    return !std::is_same_v<Wanted, Other>;
  }
}

enum Flag { kFlag };

template <class... T>
struct AllPairs {
  template <class One>
  static constexpr bool kWith =
      (chooses_as_a_number<One, T>() && ...) && chooses_as_a_number<One, bool>() &&
      Chooses<Element<One, 1>, Flag>&& chooses_as_a_number<One, long double>();
  static constexpr bool kHold = (kWith<T> && ...);
};
static_assert(AllPairs<std::int8_t, std::uint8_t, std::int16_t, std::uint16_t, int, unsigned,
                       std::int64_t, std::uint64_t, float, double>::kHold);

// `formula(f, d, n)` is given a float, a double and a 64-bit array, or vectors in their place.
template <class Formula>
::testing::AssertionResult is_as_in_serial(Formula formula) {
  const Domain<1> line = spread(200);
  const Twin<float, 1> f("f", line, 1);
  const Twin<double, 1> d("d", line, 2);
  const Twin<Index, 1> n("n", line, 3);
  const auto out = fresh<double>("out", line);
  forall(line,
         [=, f = f.array, d = d.array, n = n.array](Index i) { out(i) = formula(f, d, n, i); });
  const auto plain = [](const auto& twin) { return [&twin](Index i) { return twin.values[i]; }; };
  std::vector<double> expected(200);
  for (Index i = 0; i < 200; ++i) expected[i] = formula(plain(f), plain(d), plain(n), i);
  return same_bits(out.get(), expected);
}

#define EXPECT_AS_IN_SERIAL(expression)                                    \
  EXPECT_TRUE(                                                             \
      is_as_in_serial([]([[maybe_unused]] auto f, [[maybe_unused]] auto d, \
                         [[maybe_unused]] auto n, Index i) -> double { return expression; }))

TEST(Numbers, AreChosenBetween) {
  EXPECT_AS_IN_SERIAL(i > 0 ? +d(i - 1) : 0);
  EXPECT_AS_IN_SERIAL(i % 9 != 0 ? +d(i) : NAN);
  EXPECT_AS_IN_SERIAL(i % 2 != 0 ? f(i) : d(i));
  EXPECT_AS_IN_SERIAL(i % 2 != 0 ? n(i) : f(i));
  EXPECT_AS_IN_SERIAL(i % 2 != 0 ? f(i) : 0.1);
}

TEST(Numbers, MeetOtherTypesInMathematics) {
  EXPECT_AS_IN_SERIAL(std::pow(f(i), 3));
  EXPECT_AS_IN_SERIAL(std::pow(f(i), 0.3F));
  EXPECT_AS_IN_SERIAL(std::pow(f(i), 0.3));
  EXPECT_AS_IN_SERIAL(std::pow(std::complex<double>(1, i * 1e-3), d(i)).real());
  EXPECT_AS_IN_SERIAL(std::atan2(1, f(i)));
  EXPECT_AS_IN_SERIAL(std::fmax(n(i), 1.F));
  EXPECT_AS_IN_SERIAL(std::hypot(f(i), n(i), 2));
  EXPECT_AS_IN_SERIAL(std::fma(f(i), 3, f(i)));
  EXPECT_AS_IN_SERIAL(std::lerp(f(i), 3, 0.3F));
  EXPECT_AS_IN_SERIAL(fmod(n(i), f(i) + 1));
}

// With a constant count, the compiler can unroll this and then knows each argument.
double series(double x, int count) {
  double total = 0;
#pragma GCC unroll 16
  for (int k = 0; k < count; ++k) {
    const double t = 0.1 * k;
    total += std::cbrt(k + 2) * x - std::tanh(t) + std::sinh(static_cast<float>(t)) +
             std::log(std::complex(1.0, t)).real();
  }
  return total;
}

TEST(Numbers, DoNotDependOnWhichArgumentsTheCompilerKnows) {
  const volatile int hidden = 1;
  const int one = hidden;
  const Twin<double, 1> in("in", spread(20'000));
  const auto a = in.array;
  const auto out = fresh<double>("out", a.domain());
  const auto expect_alike = [&](auto formula) {
    forall(a.domain(), [=](Index i) { out(i) = formula(a(i), 1); });
    std::vector<double> expected;
    expected.reserve(in.values.size());
    for (const double x : in.values) expected.push_back(formula(x, one));
    EXPECT_TRUE(same_bits(out.get(), expected));
  };
  expect_alike([](double x, int n) { return series(x, 16 * n); });
  expect_alike([](double /*x*/, int n) { return std::log(std::complex(1.0, 0.1 * n)).real(); });
  expect_alike([](double x, int n) { return std::pow(x / 3, 2 * n); });
  expect_alike([](double x, int n) { return std::pow(x / 3, -n); });
  expect_alike([](float x, int n) -> double { return std::pow(x / 3, 2.F * n); });
#ifndef __clang__
  static_assert(std::acos(-1.0) > 3 && std::acos(-1) > 3 && std::acos(-1.F) > 3);
#endif
}

TEST(Numbers, AreNotRoundedBeforeTheyAreAdded) {
  const auto a = fresh<float>("a", spread(64));
  const auto seen = fresh<float>("seen", spread(64));
  constexpr double kNearly = 1e8 - 0.1;  // As a float, it is 1e8.
  const auto left = static_cast<float>(1e8 - kNearly);
  forall(a.domain(), [=](Index i) {
    a(i) = 1e8F;
    a(i) -= kNearly;
    seen(i) = a(i);
  });
  EXPECT_THAT(a.get(), Each(left));
  EXPECT_THAT(seen.get(), Each(left));

  const auto outside = [=] {
    a(0) = -1e8F;
    a(0) += kNearly;
    EXPECT_EQ(+a(0), -left);
  };
  outside();
  step(outside);

  a(0) = -64e8F;
  forall(a.domain(), [=](Index) { a(0) += kNearly; });
  EXPECT_EQ(+a(0), -64 * left);
}

TEST(Numbers, AreReadBeforeTheElementThatTheyAreAssignedToIsNamed) {
  const auto a = fresh<int>("a", Domain{2});
  a(0) = 7;
  a(a(0) = 1) = a(0);
  EXPECT_THAT(a.get(), ElementsAre(1, 7));
}

TEST(Numbers, SumBeyondTheRangeOfTheirType) {
  const auto mask = fresh<std::uint8_t>("mask", Domain{5000, 3});
  const auto columns = fresh<double>("columns", Domain{3});
  const Domain<2>& grid = mask.domain();
  forall(grid, [=](Index y, Index x) { mask(y, x) = 1; });
  const auto element = [=](Index y, Index x) { return mask(y, x); };
  EXPECT_EQ(reduce(grid, sum, element), 15'000);
  EXPECT_EQ(reduce(grid, nansum, [](Index, Index) { return INT32_MIN; }), 15'000LL * INT32_MIN);
  EXPECT_EQ(reduce(grid, std::tuple(sum, std::plus<>()), element), std::tuple(15'000, 15'000));
  EXPECT_EQ(reduce(grid, sum, [](Index, Index) { return INT64_MAX; }), -15'000);
  const auto halve = [](double x, double y) { return x + y + 0.5; };
  EXPECT_EQ(reduce(grid, halve, element), 15'000 + 14'999 * 0.5);

  reduce(grid, along(columns, 0), sum, element);
  EXPECT_THAT(columns.get(), Each(5000));
  reduce(grid, along(columns, 0), halve, element);
  EXPECT_THAT(columns.get(), Each(5000 + 4999 * 0.5));
}

}  // namespace
}  // namespace tarn::scenario
