"""A step whose puts take two thirds of its limit is saved, however much its resident loops have sent back."""

import os

from rig import Cluster, program, undecided, verdict

os.environ.pop("TARN_POLICY", None)  # As users have it.

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <cstdio>
using tarn::Index;
int main(int, char** words) try {
  const std::string name = words[1];
  const auto heat = tarn::create<double>(name + "/heat", tarn::Domain{100, 1000});
  const auto maps = tarn::create<double>(name + "/maps", tarn::Domain{32, 1000, 1000});
  const std::vector<double> map(1000 * 1000, 1);
  tarn::step([&] {
    for (int day = 0; day < 600; ++day) {
      for (int sweep = 0; sweep < 4; ++sweep) tarn::forall(heat.domain(), [=](Index y, Index x) { heat(y, x) = heat(y, x) + 1; });
      tarn::reduce(tarn::Domain{10}, [](double a, double b) { return a + b; }, [=](Index x) { return +heat(0, x); });
    }
    for (Index day = 0; day < 32; ++day) maps.put({{day, 0, 0}, {1, 1000, 1000}}, map);
  });
  std::printf("saved %g\n", +heat(0, 0));
} catch (const tarn::Error& error) {
  std::printf("threw: %s\n", error.what());
}
"""
)
cluster = Cluster(3, "--threads", 2, "--memory", "128M")
if cluster.run(built, "control", env={"TARN_POLICY": "workers"}).stdout != "saved 2400\n":
    undecided("the control failed")
for name, env in (("none", {}), ("program", {"TARN_POLICY": "program"})):
    done = cluster.run(built, name, env=env)
    if done.stdout != "saved 2400\n":
        verdict(False, f"with the policy {name}: {done.stdout} {done.stderr}")
verdict(True, done.stdout)
