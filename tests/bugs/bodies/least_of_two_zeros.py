"""fmin and fmax of -0 and +0 have one sign in every element, whichever version of the body runs."""

from _serial import check

check(
    r"""
#include <cmath>

void test() {
  constexpr Index n = 100000;
  const auto a = fresh<double>("a", Domain(n)), b = fresh<double>("b", Domain(n));
  const auto out = fresh<double>("out", Domain(n).distributed(tarn::Distribution::block, {10000}));
#ifndef CONTROL
  a.put(std::vector(n, -0.0));
#endif
  tarn::forall(out.domain(), [=](Index k) { out(k) = std::fmin(2 * a(k), b(k)); });
  compare("fmin", out.get(), [first = +out(0)](Index) { return first; });
  tarn::forall(out.domain(), [=](Index k) { out(k) = std::fmax(2 * a(k), b(k)); });
  compare("fmax", out.get(), [first = +out(0)](Index) { return first; });
}
""",
    may_refuse=False,
)
