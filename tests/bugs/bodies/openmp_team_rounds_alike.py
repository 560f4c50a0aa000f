"""Every iteration's OpenMP team rounds alike, whichever of a worker's threads has had a team before."""

from _serial import check

check(
    r"""
#include <cfenv>
#include <set>
[[gnu::noipa]] double share(double x) {
  double part[2];
#pragma omp parallel for num_threads(2)
  for (int j = 0; j < 2; ++j) part[j] = x / (7 + j * (x - 1));
  return part[1];
}
void test() {
  const auto out = fresh<double>("out", Domain(600).distributed(tarn::Distribution::block_cyclic, {50}));
#ifndef CONTROL
  tarn::on(out(0), [=] { out(0) = share(1); });
#endif
  std::fesetround(FE_UPWARD);
  tarn::forall(out.domain(), [=](Index k) { out(k) = share(1); });
  const std::vector<double> got = out.get();
  compare("distinct values of share(1)", std::set(got.begin(), got.end()).size(), 1);
}
""",
    "-fopenmp",
    env={"OMP_NUM_THREADS": "2"},
)
