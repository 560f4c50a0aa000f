"""With a rounding mode other than the default, a weighted sum over levels has the same bits in every layout."""

import os

from _bodies import account, program
from rig import Cluster, undecided, verdict

SOURCE = r"""
#ifndef LEVELS
#define LEVELS 8
#endif
std::vector<double> sums(tarn::Distribution layout, int rounding) {
  auto a = fresh<double>("a", Domain{8, 40, 128}.distributed(layout));
  auto total = fresh<double>("total", Domain{40, 128}.distributed(layout));
  std::vector<double> values(8 * 40 * 128);
  for (std::size_t k = 0; k < values.size(); ++k) values[k] = std::sin(k * 0.7);
  a.put(values);
  std::fesetround(rounding);
  tarn::forall(total.domain(), [=](Index y, Index x) {
    double sum = 0;
    for (int k = 0; k < LEVELS; ++k) sum += a(k, y, x) * (1.0 / (k + 3));
    total(y, x) = sum;
  });
  std::fesetround(FE_TONEAREST);
  return total.get();
}
void test(const std::string& how) {
  const int rounding = how == "control" ? FE_TONEAREST : FE_UPWARD;
  const auto block = sums(tarn::Distribution::block, rounding), cyclic = sums(tarn::Distribution::cyclic, rounding);
  int unlike = 0;
  for (std::size_t k = 0; k < block.size(); ++k) unlike += block[k] != cyclic[k];
  std::printf("%d of 5120 elements differ between layouts", unlike);
}
"""
SAME = "0 of 5120 elements differ between layouts"
cluster = Cluster(3)
built = program(SOURCE)
if (control := cluster.run(built, "control")).stdout != SAME:
    undecided("rounding to nearest, " + account(control))
if (control := cluster.run(program(SOURCE, "-frounding-math", name="strict"))).stdout != SAME:
    undecided("with -frounding-math, " + account(control))
done = cluster.run(built)
if done.stdout == SAME:
    os.environ["TARN_CXX"] = "clang++"
    done = cluster.run(program(SOURCE, "-DLEVELS=6", name="clang"))
verdict(done.stdout == SAME, account(done) if done.returncode else done.stdout)
