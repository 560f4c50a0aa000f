"""A resident step that puts to an array which another thread has just extended succeeds or throws, and doesn't abort."""

import os

from rig import Cluster, program, undecided, verdict

os.environ.pop("TARN_POLICY", None)  # As users have it.

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <cstdio>
#include <string>
#include <thread>
using tarn::Index;
int main(int, char** argv) {
  const std::string name = argv[1];
  const auto days = tarn::create<double>(name, tarn::Domain{2, 100}.growing());
  const auto heat = tarn::create<double>(name + "-heat", tarn::Domain{100});
  const auto warm = [&] {
    for (int hour = 0; hour < 1000; ++hour) tarn::forall(heat.domain(), [=](Index x) { heat(x) = heat(x) + 1 + days(1, x); });
  };
  try {
    tarn::step(warm), tarn::step(warm);
    tarn::step([&] {
      warm();
      std::thread([&] { tarn::extend<double, 2>(name, 1, [](auto, Index) {}); }).join();
      tarn::open<double, 2>(name).put({{2, 0}, {1, 100}}, std::vector<double>(100, 7));
    });
    std::printf("%g %g", +heat(0), +tarn::open<double, 2>(name)(2, 0));
  } catch (const tarn::Error& error) { std::printf("%s", error.what()); }
}
"""
)
cluster = Cluster()
control = cluster.run(built, "first", env={"TARN_POLICY": "workers"})
if control.returncode:
    undecided(f"the control exited {control.returncode}: {control.stderr[-200:]}")
done = cluster.run(built, "second")
verdict(
    done.returncode == 0, f"the program exited {done.returncode}: {done.stdout} {done.stderr[:200]}"
)
