"""One body on equal inputs gives zeros and NaNs of one sign.

The versions of a body are compiled apart, and the compiler orders the operands of +, * and fmin as it likes in each.
"""

from _serial import check

check(
    r"""
#include <cmath>

void test() {
  constexpr Index n = 100000;
  const auto a = fresh<double>("a", Domain(n)), b = fresh<double>("b", Domain(n));
  const auto out = fresh<double>("out", Domain(n).distributed(tarn::Distribution::block, {10000}));
  const auto all_alike = [&](const char* what) {
    const std::vector<double> got = out.get();
    compare(what, got, [&](Index) { return got[0]; });
  };
  const volatile double zero = 0;
#ifdef CONTROL
  const double minus_zero = -1, invalid = 1;
#else
  const double minus_zero = -0.0, invalid = zero / zero;
#endif
  a.put(std::vector(n, minus_zero));
  tarn::forall(out.domain(), [=](Index k) { out(k) = std::fmin(2 * a(k), b(k)); });
  all_alike("fmin of zeros, against element 0");

  a.put(std::vector<double>(n, NAN));
  b.put(std::vector(n, invalid));
  tarn::forall(out.domain(), [=](Index k) { out(k) = 0.3 * a(k) + 0.7 * b(k); });
  all_alike("a sum of NaNs, against element 0");
}
""",
    may_refuse=False,
)
