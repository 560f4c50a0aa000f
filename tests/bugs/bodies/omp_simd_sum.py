"""A sum under `#pragma omp simd reduction` has the plain loop's bits in every element."""

from _serial import check

check(
    r"""
#include <cmath>

// A weighted sum over the levels of a column.
inline double integral(double surface, const std::vector<double>& weights) {
  const double* weight = weights.data();
  const int levels = weights.size();
  double total = 0;
#ifndef CONTROL
#pragma omp simd reduction(+ : total)
#endif
  for (int k = 0; k < levels; ++k) total += weight[k] * surface;
  return total;
}

void test() {
  constexpr Index n = 100000;
  std::vector<double> weights(1000);
  for (int k = 0; k < 1000; ++k) weights[k] = std::sin(k + 1.0);
  const auto surface = fresh<double>("surface", Domain(n));
  const auto out = fresh<double>("out", Domain(n).distributed(tarn::Distribution::block, {10000}));
  surface.put(std::vector(n, 1.1));
  tarn::forall(out.domain(), [=](Index k, const std::vector<double>& w) { out(k) = integral(surface(k), w); }, weights);
  const std::vector<double> got = out.get();
  compare("against element 0", got, [&](Index) { return got[0]; });
  compare("against the plain loop", got, [&, want = integral(1.1, weights)](Index) { return want; });
}
""",
    "-fopenmp",
)
