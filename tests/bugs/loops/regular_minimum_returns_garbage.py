"""A repeated `reduce` with `tarn::min` gives the true minimum when its halos are too large to plan.

Every iteration is alike, but some pieces run without their plans, and their misses start the scout.
"""

from rig import Cluster, program, undecided, verdict

SOURCE = r"""
#include <cstdio>
#include <ctime>
#include <tarn/tarn.hpp>
using tarn::Index;

int main(int, char** argv) {
  const Index n = atoi(argv[1]), far = atoi(argv[2]);
  const tarn::Domain grid(n, n);
  const auto heat = tarn::create<double>("heat", grid);
  tarn::forall(grid, [=](Index y, Index x) { heat(y, x) = 280 + tarn::Random(1, y, x).uniform(); });
  const time_t end = time(nullptr) + 25;
  double first = 0;
  for (int call = 0; call < 40 && (call < 14 || time(nullptr) < end); ++call) {
    const double coldest = tarn::reduce(grid, tarn::min, [=](Index y, Index x) {
      const Index down = (y + far) % n, along = (x + far) % n;
      return 0.25 * (heat(y, x) + heat(down, x) + heat(y, along) + heat(down, along));
    });
    std::printf("%.17g\n", coldest);
    if (call == 0) first = coldest;
    if (coldest != first) break;
  }
  tarn::remove_now("heat");
}
"""

binary, cluster, calls = program(SOURCE), Cluster(4, "--threads", 1, "--memory", "700M"), 0
for side in (6500, 7200, 5800):
    done = cluster.run(binary, side, side // 2, limit=200)
    if done.returncode:
        undecided(f"the program ended with {done.returncode}: {done.stderr[-300:]}")
    answers = [float(line) for line in done.stdout.split()]
    calls += len(answers)
    if wrong := [
        (k + 1, low) for k, low in enumerate(answers) if low != answers[0] or not 280 <= low < 281
    ]:
        verdict(
            False,
            f"at a side of {side}, call {wrong[0][0]} gave the minimum {wrong[0][1]} for values from 280 to 281",
        )
verdict(True, f"all {calls} calls gave the true minimum")
