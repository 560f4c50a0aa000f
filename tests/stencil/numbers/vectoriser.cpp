// Bodies that a vectoriser gets wrong if it is told too much, or allowed too much.
#include "../serial.hpp"

namespace tarn::scenario {
namespace {

// `quick` runs in a loop, a reduction and a stencil, and `plain` gives the values that it should.
template <class Quick, class Plain>
void expect_same(Quick quick, Plain plain) {
  constexpr Index kSize = 4096;
  const Twin<double, 1> in("in", Domain{kSize});
  const auto a = in.array;
  const auto out = fresh<double>("out", a.domain());
  std::vector<double> expected(kSize);

  forall(a.domain(), [=](Index i) { out(i) = quick(a(i), 700); });
  for (Index i = 0; i < kSize; ++i) expected[i] = plain(in.values[i], 700);
  EXPECT_TRUE(same_bits(out.get(), expected));

  std::uint64_t checksum = 0;
  for (const double value : expected) checksum += std::bit_cast<std::uint64_t>(value);
  EXPECT_EQ(checksum, reduce(a.domain(), sum, [=](Index i) {
              return std::bit_cast<std::uint64_t>(quick(a(i), 700));
            }));

  stencil(a, Stencil<1>(1, {Edge::wrap}), [=](auto u) { return quick(u(0), u(1)); });
  for (Index i = 0; i < kSize; ++i) expected[i] = plain(in.values[i], in.values[(i + 1) % kSize]);
  EXPECT_TRUE(same_bits(a.get(), expected));
}

double gap(double* sorted, double x, double y) {
  sorted[static_cast<int>(x > y)] = x;
  sorted[static_cast<int>(x <= y)] = y;
  return sorted[1] - sorted[0];
}

TEST(Numbers, PassThroughScratchArrays) {
  const auto distance = [](double x, double y) { return std::abs(x - y); };
  expect_same(
      [](double x, double y) {
        double scratch[2];
        return gap(scratch, x, y);
      },
      distance);
  // Both loops then run serially.
  const auto shared = [](double x, double y) {
    thread_local double scratch[2];
    return gap(scratch, x, y);
  };
  expect_same(shared, distance);
}

// Rotates the wind on some levels, and sums the momentum flux.
template <class Product>
double flux(double a, double b, double cosine, double sine, int levels) {
  struct {
    double u, v;
  } wind[16];
  for (int k = 0; k < levels; ++k) wind[k] = {a + k, b - k};
  for (int k = 0; k < levels; ++k) {
    Product uc = wind[k].u * cosine, vs = wind[k].v * sine;
    Product vc = wind[k].v * cosine, us = wind[k].u * sine;
    wind[k] = {uc - vs, vc + us};
  }
  double total = 0;
  for (int k = 0; k < levels; ++k) total += wind[k].u * wind[k].v;
  return total;
}

TEST(Numbers, AreRoundedBetweenAMultiplyAndAnAdd) {
  const volatile int hidden = 10;
  const int levels = hidden;
  const double cosine = 0.0813 * levels, sine = 0.057 * levels;
  expect_same(
      [=](double a, double b) { return flux<double>(a, b, cosine, sine, levels); },
      [=](double a, double b) { return flux<volatile double>(a, b, cosine, sine, levels); });
}

TEST(Numbers, BeyondAnEndAreNotGuessed) {
  const auto a = fresh<double>("a", Domain{4, 4});
  Stencil<2> shape(1, {});
  shape.edges[0] = Edge::clamp;
  EXPECT_THAT(error_from([&] { stencil(a, shape, [](auto u) { return u(0, 1); }); }),
              HasSubstr("no edge for axis 1"));
}

TEST(Numbers, BeyondTheRadiusAreRefusedOnARareBranch) {
  const auto a = fresh<double>("a", Domain{4096});
  a(2000) = 1;
  const auto body = [](auto u) { return u(0) > 0 ? std::exp(u(3)) : u(1); };
  EXPECT_THAT(error_from([&] { stencil(a, Stencil<1>(1, {Edge::wrap}), body); }),
              HasSubstr("radius"));
}

}  // namespace
}  // namespace tarn::scenario
