"""A failed serial loop has changed no variable, so its retry saves the right numbers."""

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
