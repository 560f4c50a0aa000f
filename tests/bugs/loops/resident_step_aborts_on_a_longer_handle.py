"""A resident step that puts a box through a handle which another thread has just lengthened doesn't abort."""

import os

from rig import Cluster, program, undecided, verdict

os.environ.pop("TARN_POLICY", None)  # As users have it.

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <cstdio>
#include <thread>
using tarn::Index;
int main(int, char** words) {
  const std::string name = words[1];
  const auto days = tarn::create<double>(name, tarn::Domain{4, 100}.growing());
  const auto relax = [=] {
    for (int sweep = 0; sweep < 500; ++sweep)
      tarn::forall(days.domain(), [=](Index day, Index x) { days(day, x) = days(day, x) + 1; });
  };
  for (int round = 0; round < 5; ++round) tarn::step(relax);
  try {
    tarn::step([&] {
      relax();
      tarn::Array<double, 2> longer;
      std::thread([&] { longer = tarn::extend<double, 2>(name, 1, [](const auto&, Index) {}); }).join();
      longer.put({{4, 0}, {1, 100}}, std::vector<double>(100, 7));
    });
    std::puts("ended: saved");
  } catch (const tarn::Error& error) {
    std::printf("ended: %s\n", error.what());
  }
}
"""
)
cluster = Cluster(3, "--threads", 2, "--memory", "256M")
if "ended" not in cluster.run(built, "control", env={"TARN_POLICY": "workers"}).stdout:
    undecided("the control did not end")
for name, env in (("a", {}), ("b", {}), ("c", {"TARN_POLICY": "program"})):
    done = cluster.run(built, name, env=env)
    if "ended" not in done.stdout:
        verdict(
            False,
            f"with {env or 'no policy'} the program exited {done.returncode}: {done.stderr[-200:]}",
        )
verdict(True, done.stdout)
