"""A helper that is given the exponent 2 computes the same in a body as in a plain loop of the same program."""

from _serial import check

check(
    r"""
#include <cmath>
// Long enough that g++ calls it from main. A body has everything inlined.
struct Law { double scale, exponent; };
double stress(double x, const Law& law) {
  double total = law.scale * std::pow(x, law.exponent);
  if (x > 1e6) for (int k = 1; k < x; ++k) total += std::log(x + k) * std::exp(-x / k) + std::sin(k * x) * std::cos(x / k) + std::tanh(k / x);
  if (x < -1e6) for (int k = 1; k < -x; ++k) total -= std::log(k - x) * std::exp(x / k) + std::cos(k * x) * std::sin(x / k) + std::atan(k / x);
  return total;
}
#ifdef CONTROL
constexpr double kExponent = 3;
#else
constexpr double kExponent = 2;
#endif
void test() {
  constexpr Index n = 60000;
  const auto in = fresh<double>("in", Domain(n)), out = fresh<double>("out", Domain(n));
  std::vector<double> v(n);
  for (Index i = 0; i < n; ++i) v[i] = 1 + i / 7.0e3 + 1e-7 / 3;
  in.put(v);
  std::printf("%g %g\n", stress(v[1], {1, 1.5}), stress(v[2], {1, 2.5}));
  tarn::forall(in.domain(), [=](Index k) { out(k) = stress(in(k), {1, kExponent}); });
  compare("stress", out.get(), [&](Index k) { return stress(v[k], {1, kExponent}); });
}
""",
    may_refuse=False,
)
