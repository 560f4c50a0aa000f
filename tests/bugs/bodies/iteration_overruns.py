"""A loop ends if a lower iteration that has not even started sets the global that another needs.

One with an iteration that is merely long stays parallel, and takes effect once.
"""

from _serial import build
from rig import Cluster, undecided, verdict

built = build(
    "subject",
    r"""
#include <ctime>

double time_step;

void test() {
  const std::string how = std::getenv("HOW");
  const auto steps = fresh<double>(how, Domain(2, 600).distributed(tarn::Distribution::block, {2, 1}));
  if (how == "starved") {
    tarn::forall(steps.domain(), [=](Index y, Index x) {
      if (y == 0 && x == 599) time_step = 0.25;
      int count = 0;
      for (double time = 0; y == 1 && time < 1; time += time_step) ++count;
      steps(y, x) = count;
    });
    return compare("steps", steps.get(), [](Index k) { return k < 600 ? 0.0 : 4.0; });
  }
  const std::time_t end = std::time(nullptr) + 9;
  tarn::step([&] {
    steps(0, 0) += 1;
    tarn::forall(steps.domain(), [=](Index y, Index x) {
      while (y == 1 && x == 7 && std::time(nullptr) < end) continue;
      steps(y, x) += 1;
    });
  });
  compare("counts", steps.get(), [](Index k) { return k == 0 ? 2.0 : 1.0; });
}
""",
)
if built.returncode:
    undecided(f"it does not compile: {built.stderr[-300:]}")
cluster = Cluster(3)
runs = [cluster.start("./subject", env={"HOW": how}) for how in ("starved", "long")]
starved, long = (child.communicate(timeout=120) for child in runs)
verdict(starved[0] == "same steps\n" and long == ("same counts\n", ""), str([starved, long]))
