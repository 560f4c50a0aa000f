"""A loop that failed with "It has written nothing" has changed the program's variables, so its retry saves wrong numbers.

Promise: docs/program/loops.md of 0.3.0 (9c2dd48), "`main` sees the changes if the loop succeeds". The brief: "A parallel loop either
completes fully or fails with an explicit error". docs/reference/bodies.md now excuses it.
What happens: a body keeps a running sum in a global, and throws at a missing value. The program catches the error, mends that element and
runs the loop again. The saved sums now include the 7,000 iterations of the failed try. 0.3.0 saved the right ones.
Expected: the last sum is 10000.
How often: always (3 of 3).
Cause: read. LoopTry::run_here in src/caller/library/loop_try.cpp runs the body on the program's own statics, and nothing undoes that.
"""

# Open bug: expected to fail.

from _bodies import account, program
from rig import Cluster, undecided, verdict

built = program(
    r"""
double so_far = 0;
void test(const std::string& how) {
  auto rain = fresh<double>("rain", Domain{10000}), sums = fresh<double>("sums", Domain{10000});
  tarn::forall(rain.domain(), [=](Index k) { rain(k) = 1; });
  if (how != "control") rain(7000) = -999;
  const auto accumulate = [=](Index k) {
    if (rain(k) < 0) throw std::runtime_error("a missing value");
    so_far += rain(k);
    sums(k) = so_far;
  };
  try {
    tarn::forall(rain.domain(), accumulate);
  } catch (const tarn::Error&) {
    rain(7000) = 1;
    tarn::forall(rain.domain(), accumulate);
  }
  std::printf("first %g, last %g\n", +sums(0), +sums(9999));
}
"""
)
cluster = Cluster(3)
RIGHT = "first 1, last 10000\n"
control = cluster.run(built, "control")
if control.stdout != RIGHT:
    undecided("with no missing value, " + account(control))
done = cluster.run(built)
verdict(done.stdout == RIGHT, "for running sums of 10,000 ones, " + account(done))
