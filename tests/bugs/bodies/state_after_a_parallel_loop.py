"""Exception flags and mktime's guess after a parallel loop are the same in every layout, and on any number of nodes.

Promise: docs/reference/bodies.md, "After a loop".
"""

from rig import Cluster, program, verdict

job = program(
    r"""
#include <cfenv>
#include <cstdio>
#include <ctime>
#include <tarn/tarn.hpp>
using tarn::Distribution, tarn::Index;
long stamp(int month, int day, int hour, int is_summer) {
  std::tm local{.tm_min = 30, .tm_hour = hour, .tm_mday = day, .tm_mon = month, .tm_year = 100, .tm_isdst = is_summer};
  return std::mktime(&local);
}
[[gnu::noipa]] double over(double x, double y) { return x / y; }
int flags_after(auto loop) {
  std::feclearexcept(FE_ALL_EXCEPT);
  loop();
  const int flags = std::fetestexcept(FE_ALL_EXCEPT);
  std::feraiseexcept(FE_ALL_EXCEPT);
  return flags;
}
int main() {
  const tarn::Domain whole(6000);
  const auto exact = [](Index k) { over(k, 2); };
  const auto by_zero = [](Index k) { over(1, k - 4321); };
  for (const auto& line : {whole, whole.distributed(Distribution::cyclic), whole.distributed(Distribution::block, {500}),
                           whole.distributed(Distribution::block_cyclic, {64})}) {
    const auto as_in_main = [&](auto body) {
      const int plain = flags_after([&] { for (Index k = 0; k < 6000; ++k) body(k); });
      return flags_after([&] { tarn::forall(line, body); }) == (plain | FE_INEXACT);
    };
    std::printf("%d %d", as_in_main(exact), as_in_main(by_zero));
    for (const int is_summer : {0, 1}) {
      stamp(6 * is_summer, 1, 12, is_summer);
      tarn::forall(line, [](Index k) { stamp(k % 2 * 6, 1, 12, k % 2); });
      std::printf(" %ld", stamp(9, 29, 2, -1) - 972779400);
    }
    std::puts("");
  }
}
"""
)
said = []
for cluster in (Cluster(3), Cluster(4, "--threads", 3, "--memory", "256M")):
    done = cluster.run(job, env={"TZ": "CET-1CEST,M3.5.0,M10.5.0/3"})
    said += done.stdout.splitlines() + [
        line for line in done.stderr.splitlines() if "mktime" in line
    ]
verdict(said == 8 * ["1 1 0 0"], f"flags as in main, and the repeated hour: {set(said)}")
