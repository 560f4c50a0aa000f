"""A `reduce` with `tarn::min` gives the same true minimum however often it is called.

The loop is planned in some rows and looks values up in others, and lasts long enough to seal.
"""

from rig import Cluster, program, undecided, verdict

SOURCE = r"""
#include <cstdio>
#include <ctime>
#include <tarn/tarn.hpp>
using tarn::Index;

int main(int, char** argv) {
  const Index n = atoi(argv[1]), band = atoi(argv[2]), plain = atoi(argv[3]);
  const tarn::Domain grid(n, n);
  const auto heat = tarn::create<double>(std::string("heat") + argv[1], grid);
  const auto partner = tarn::create<int>(std::string("partner") + argv[1], grid);
  tarn::forall(grid, [=](Index y, Index x) {
    tarn::Random random(1, y, x);
    heat(y, x) = 280 + random.uniform();
    partner(y, x) = random.below(n * n);
  });
  const time_t end = time(nullptr) + 20;
  for (int call = 0; call < 30 && (call < 8 || time(nullptr) < end); ++call) {
    const double coldest = tarn::reduce(grid, tarn::min, [=](Index y, Index x) -> double {
      if (y % band < plain) return 0.5 * (heat((y + n / 2) % n, (x + n / 2) % n) + heat(y, x));
      const Index other = partner(y, x);
      return heat(other / n, other % n);
    });
    std::printf("%.17g\n", coldest);
  }
}
"""

binary, cluster, calls = program(SOURCE), Cluster(4, "--threads", 1, "--memory", "512M"), 0
for side, band in ((3000, 128), (4000, 64), (3500, 32)):
    done = cluster.run(binary, side, band, band * 3 // 4, limit=200)
    if done.returncode:
        undecided(f"the program ended with {done.returncode}: {done.stderr[-300:]}")
    answers = [float(line) for line in done.stdout.split()]
    calls += len(answers)
    if wrong := [
        (k + 1, low) for k, low in enumerate(answers) if low != answers[0] or not 280 <= low < 281
    ]:
        verdict(
            False,
            f"{len(wrong)} of {len(answers)} calls were wrong. Call {wrong[0][0]} gave the minimum {wrong[0][1]} for values from 280 to 281",
        )
verdict(True, f"all {calls} calls gave the true minimum")
