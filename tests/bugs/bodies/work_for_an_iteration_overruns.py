"""A loop ends if a nested call, or a function in lanes, needs a global that a lower iteration has yet to set.

One with a shipped call that is merely long stays parallel, and takes effect once.
"""

from _serial import build
from rig import Cluster, undecided, verdict

built = build(
    "subject",
    r"""
#include <ctime>

double time_step;

double count_steps() {
  int count = 0;
  for (double time = 0; time < 1; time += time_step) ++count;
  return count;
}

void test() {
  const std::string how = std::getenv("HOW");
  const auto steps = fresh<double>(how, Domain(2, 600).distributed(tarn::Distribution::block, {2, 1}));
  if (how == "long") {
    const std::time_t end = std::time(nullptr) + 9;
    tarn::forall(steps.domain(), [=](Index y, Index x) {
      if (y == 1 && x == 7)
        tarn::on(steps(0, 599), [=] {
          while (std::time(nullptr) < end) continue;
          steps(0, 0) += 1;
        });
      steps(y, x) += 1;
    });
    return compare("counts", steps.get(), [](Index k) { return k == 0 ? 2.0 : 1.0; });
  }
  tarn::forall(steps.domain(), [=, is_nested = how == "nested"](Index y, Index x) {
    // It is never the first on its thread, nor in a batch of lanes.
    if (y == 0 && x == 599) time_step = 0.25;
    if (!is_nested) {
      steps(y, x) = y == 0 ? tarn::lanes([](auto a) { return a; }, 0.0)
                           : tarn::lanes([](auto a) { return a + count_steps(); }, 0.0);
    } else if (y == 1) {
      steps(y, x) = tarn::on(steps(0, (x + 200) % 600),
                             [=] { return tarn::on(steps(0, (x + 400) % 600), [] { return count_steps(); }); });
    }
  });
  compare("steps", steps.get(), [](Index k) { return k < 600 ? 0.0 : 4.0; });
}
""",
)
if built.returncode:
    undecided(f"it does not compile: {built.stderr[-300:]}")
cluster = Cluster(3)
runs = {
    how: cluster.start("./subject", env={"HOW": how, "TARN_POLICY": "ship"})
    for how in ("nested", "lanes", "long")
}
said = {how: child.communicate(timeout=120) for how, child in runs.items()}
verdict(
    said["nested"][0] == said["lanes"][0] == "same steps\n"
    and said["long"] == ("same counts\n", ""),
    str(said),
)
