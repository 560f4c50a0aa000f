"""Under a pragma for fast mathematics, a body and a stencil give one answer for one input."""

from _serial import check

check(
    r"""
#include <cmath>
#ifndef CONTROL
#pragma GCC optimize("fast-math")
#endif

std::vector<double> weights(1000);

inline double integral(double surface) {
  double total = 0;
  for (std::size_t k = 0; k < weights.size(); ++k) total += weights[k] * surface;
  return total;
}

void test() {
  constexpr Index n = 100000;
  for (int k = 0; k < 1000; ++k) weights[k] = std::sin(k + 1.0);
  const auto surface = fresh<double>("surface", Domain(n));
  const auto out = fresh<double>("out", Domain(n).distributed(tarn::Distribution::block, {10000}));
  surface.put(std::vector(n, 1.1));
  tarn::forall(out.domain(), [=](Index k) { out(k) = integral(surface(k)); });
  const std::vector<double> got = out.get();
  compare("a loop", got, [&](Index) { return got[0]; });
  tarn::stencil(surface, tarn::Stencil<1>(1, {tarn::Edge::wrap}, 1), [](auto u) { return integral(u(0)); });
  compare("a stencil", surface.get(), [first = +surface(0)](Index) { return first; });
}
""",
    may_refuse=False,
)
