// tarn::lanes gives the bits of the plain call.
#include <cmath>
#include <limits>

#include "../serial.hpp"

namespace tarn::scenario {
namespace {

template <class T>
T number(Index k, int stream) {
  using Limits = std::numeric_limits<T>;
  constexpr std::array kOdd{T{0},          -T{0}, Limits::infinity(),   Limits::quiet_NaN(),
                            Limits::max(), T{1},  Limits::denorm_min(), -Limits::infinity()};
  const std::uint64_t bits = mix(k, stream);
  return bits % 4 == 0 ? kOdd[bits / 4 % kOdd.size()] : (static_cast<T>(bits % 2001) - 1000) / 7;
}

// Which NaN an operation gives depends on the order of its operands, which the compiler chooses.
template <class T>
T canonical(T value) {
  return std::isnan(value) ? std::numeric_limits<T>::quiet_NaN() : value;
}

constexpr auto kEverything = [](const auto& a, const auto& b) {
  using std::abs, std::max, std::min, std::sqrt, tarn::where;
  using Number = std::remove_cvref_t<decltype(a)>;
  Number c = a;
  c += b;
  c *= 0.1F;
  c -= 3;
  c /= b;
  return std::array<Number, 16>{a * b + c,
                                a - b,
                                1 / a,
                                -a,
                                +a * -0.0F,
                                min(a, b),
                                max(a, b),
                                abs(a),
                                sqrt(b),
                                where(a < b, a, c),
                                where(a <= b, c, b),
                                where(a == b, Number(1), c),
                                where(a != b, c, a),
                                where(a > 0 && b >= 1, a, b),
                                where(a > 0 || b > 0, a, b),
                                where(!(a < b), a, b)};
};

constexpr auto kRelax = [](const auto& column, auto flux) {
  for (int round = 0; round < 20; ++round)
    for (const auto& value : column) flux = 0.75F * flux + 0.25F * value;
  return flux;
};

template <class T>
void expect_plain_bits(Index count) {
  const auto out = fresh<T>("out", Domain{count, 16}.distributed(Distribution::block, {100, 16}));
  forall(spread(count, 100), [=](Index k) {
    const auto results = lanes(kEverything, number<T>(k, 0), number<T>(k, 1));
    for (Index r = 0; r < 16; ++r) out(k, r) = canonical(results[r]);
  });
  std::vector<T> expected;
  for (Index k = 0; k < count; ++k)
    for (const T result : kEverything(number<T>(k, 0), number<T>(k, 1)))
      expected.push_back(canonical(result));
  EXPECT_TRUE(same_bits(out.get(), expected)) << count << " calls";
}

TEST(Lanes, MatchEveryOperation) {
  for (const Index count : {1, 63, 65, 3001}) {
    expect_plain_bits<double>(count);
    expect_plain_bits<float>(count);
  }
}

// A processor runs only its widest version, so the narrower ones are called directly.
TEST(Lanes, MatchAtEveryWidthOfVector) {
  constexpr int kCalls = 37;
  using Results = std::array<double, 16>;
  std::array<std::array<double, 2>, kCalls> arguments{};
  for (int k = 0; k < kCalls; ++k) arguments[k] = {number<double>(k, 0), number<double>(k, 1)};
  for (std::size_t level = 0; level <= detail::vector_level(); ++level) {
    std::array<Results, kCalls> results{};
    detail::InLanes<std::remove_const_t<decltype(kEverything)>, Results, double, double>::kKernel
        .run[level]({std::as_bytes(std::span(arguments)).data(),
                     std::as_writable_bytes(std::span(results)).data(), kCalls});
    for (int k = 0; k < kCalls; ++k)
      for (int r = 0; r < 16; ++r)
        ASSERT_EQ(detail::to_bits(canonical(results[k][r])),
                  detail::to_bits(canonical(kEverything(arguments[k][0], arguments[k][1])[r])));
  }
}

TEST(Lanes, MixWithReadsCallsWritesAndEachOther) {
  constexpr Index kSize = 5000;
  const Twin<double, 1> in("in", spread(kSize, 50));
  const auto out = fresh<double>("out", in.array.domain());
  const auto compute = [](const auto& read, const auto& relax, Index k) {
    double flux = read(k);
    for (Index turn = 0; turn < k % 4; ++turn) {
      const auto far = static_cast<Index>(mix(k, turn) % (kSize - 1));
      flux = relax(std::array<double, 2>{read(far), read(far + 1)}, flux);
      if (k % 3 == 0) flux += relax(std::array{1.0F, 2.0F, 3.0F}, static_cast<float>(flux));
    }
    return flux;
  };
  const auto in_lanes = [=, a = in.array](Index k) {
    return compute([=](Index i) -> double { return a(i); },
                   [](const auto&... arguments) { return lanes(kRelax, arguments...); }, k);
  };
  forall(out.domain(), [=, a = in.array](Index k) {
    out(k) = 1;
    const double flux = k % 2 == 0 ? in_lanes(k) : on(a(k * 77 % kSize), in_lanes, k);
    out(k) = out(k) + flux;
  });
  std::vector<double> expected(kSize);
  for (Index k = 0; k < kSize; ++k)
    expected[k] = 1 + compute([&](Index i) { return in.values[i]; }, kRelax, k);
  EXPECT_TRUE(same_bits(out.get(), expected));
  EXPECT_EQ(1 + on(out(0), in_lanes, Index{3}), expected[3]);
  EXPECT_EQ(1 + in_lanes(3), expected[3]);
}

TEST(Lanes, AreRefusedInAnOperator) {
  const auto relax = [](double a, double b) { return lanes(kRelax, std::array{a}, b); };
  EXPECT_THAT(error_from([&] { reduce(Domain{2}, relax, [](Index k) { return k + 1.0; }); }),
              HasSubstr("tarn::lanes"));
}

}  // namespace
}  // namespace tarn::scenario
