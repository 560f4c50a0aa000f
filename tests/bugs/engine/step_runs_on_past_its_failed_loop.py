"""A step's function stops at its loop that fails, however often that loop has run before."""

from rig import Cluster, program, undecided, verdict

SOURCE = r"""
#include <tarn/tarn.hpp>
#include <cstdio>
int main(int, char** words) {
  const auto grid = tarn::Domain(32, 128);
  const std::string name = words[1];
  const auto left = tarn::create<int>(name + "left", grid), ration = tarn::create<int>(name + "ration", grid);
  left.put(std::vector(32 * 128, std::stoi(name)));
  int day = 0;
  try {
    tarn::step([&] {
      for (; day < 150; ++day)
        tarn::forall(grid, [=](tarn::Index y, tarn::Index x) { const int n = left(y, x); ration(y, x) = 1000 / n, left(y, x) = n - 1; });
    });
  } catch (const tarn::Error&) {
    std::printf("%d", day);
  }
}
"""
built, cluster = program(SOURCE), Cluster(3)
if (control := cluster.run(built, 0).stdout) != "0":
    undecided(f"the control gave {control}")
said = cluster.run(built, 100).stdout
verdict(said == "100", f"the loop of day 100 failed, and the handler was told of day {said}")
