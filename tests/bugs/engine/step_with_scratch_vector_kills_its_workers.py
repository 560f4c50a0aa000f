"""A step may have a loop with a global vector for scratch space, and then one with a static constant vector."""

from _bodies import account, program
from rig import Cluster, undecided, verdict

built = program(
    r"""
std::vector<double> work;
void test(const std::string& how) {
  auto a = fresh<double>("a", Domain{100, 200});
  const auto advance = [&] {
    tarn::forall(a.domain(), [=](Index y, Index x) {
      work.assign(5, a(y, x));
      a(y, x) = work[x % 5] + 1;
    });
    tarn::forall(a.domain(), [=](Index y, Index x) {
      static const std::vector<double> weights(5, 1.0);
      a(y, x) += weights[x % 5];
    });
  };
  try {
    how == "control" ? advance() : void(tarn::step(advance));
  } catch (const tarn::Error& error) { show(error); }
  std::printf("%g", +a(5, 5));
}
"""
)
cluster = Cluster(3)
control = cluster.run(built, "control")
if control.stdout != "2":
    undecided("outside a step, " + account(control))
done = cluster.run(built)
verdict(done.stdout == "2", account(done))
