"""A dense loop that says `b(y, x) += v` ends while one of six workers is killed every 1.5 s."""

# Open bug: expected to fail.
from _kills import NODES, time_under_kills
from rig import Cluster, program, undecided, verdict

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <unistd.h>
#include <cstdio>
using tarn::Index;
double rain(Index y, Index x) {
  if ((y * 600 + x) % 20 == 0) usleep(1200);
  return 1;
}
int main(int, char** words) {
  const auto grid = tarn::Domain{600, 600}.distributed(tarn::Distribution::block, {50, 50});
  const auto total = tarn::create<double>(words[1], grid);
  std::puts("ready"), std::fflush(stdout);
  if (words[1] == std::string("assigns"))
    tarn::forall(grid, [=](Index y, Index x) { total(y, x) = total(y, x) + rain(y, x); });
  else
    tarn::forall(grid, [=](Index y, Index x) { total(y, x) += rain(y, x); });
  return total.get() != std::vector<double>(grid.size(), 1);
}
"""
)
cluster = Cluster(NODES)
calm = time_under_kills(cluster, [built, "calm"], 30, kills=False)
assigns = time_under_kills(cluster, [built, "assigns"], 40)
if calm is None or assigns is None:
    undecided(f"the calm loop took {calm} s, and the one that assigns {assigns} s")
adds = time_under_kills(cluster, [built, "adds"], 60)
verdict(
    adds is not None,
    f"with += it {f'took {adds:.0f} s' if adds else 'did not end in 60 s'}, with = it took {assigns:.0f} s, and calm {calm:.0f} s",
)
