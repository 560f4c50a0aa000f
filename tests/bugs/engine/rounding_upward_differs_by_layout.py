"""With a rounding mode other than the default, a weighted sum over levels has other bits in another layout.

Promise: docs/guarantees.md, "The results have the same bits with any layout and any number of nodes". docs/reference/bodies.md: "A body sees
the caller's ... rounding mode".
What happens: `main` calls fesetround(FE_UPWARD) to get an upper bound. One `forall` sums `a(k, y, x) * (1.0 / (k + 3))` over eight levels.
The saved field differs between the `block` and `cyclic` layouts. clang does the same with six levels.
Expected: the same bits.
How often: always (3 of 3).
Cause: shown by a second control, with -frounding-math. The compiler unrolls the inner loop only in some versions of the body (dense::run_row in
include/tarn/detail/dense.hpp), and there works out the weights itself, rounding to nearest. DenseRows uses that version in any mode.
"""

# Open bug: expected to fail.

from _bodies import account, program
from rig import Cluster, undecided, verdict

SOURCE = r"""
std::vector<double> sums(tarn::Distribution layout, int rounding) {
  auto a = fresh<double>("a", Domain{8, 40, 128}.distributed(layout));
  auto total = fresh<double>("total", Domain{40, 128}.distributed(layout));
  std::vector<double> values(8 * 40 * 128);
  for (std::size_t k = 0; k < values.size(); ++k) values[k] = std::sin(k * 0.7);
  a.put(values);
  std::fesetround(rounding);
  tarn::forall(total.domain(), [=](Index y, Index x) {
    double sum = 0;
    for (int k = 0; k < 8; ++k) sum += a(k, y, x) * (1.0 / (k + 3));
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
verdict(done.stdout == SAME, account(done) if done.returncode else done.stdout)
