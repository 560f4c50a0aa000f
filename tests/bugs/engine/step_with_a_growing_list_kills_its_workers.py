"""A step may have a loop that appends to a global vector, and then other loops, also if a node is killed."""

import signal

from rig import Cluster, program, undecided, verdict

SOURCE = r"""
#include <tarn/tarn.hpp>
#include <cstdio>
using tarn::Index;
std::vector<Index> found;
long count;
int main(int, char** words) try {
  const std::string how = words[1];
  const auto grid = tarn::Domain(300).distributed(tarn::Distribution::block, {10});
  const auto a = tarn::create<long>(how, grid);
  const auto search = [=] { tarn::forall(grid, [=](Index k) { if (k % 100 == 0) found.push_back(k); a(k) = 1; }); };
  const auto weigh = [=] { tarn::forall(grid, [=](Index k) { static const std::vector<long> weights{1, 2, 3}; a(k) = weights[k % 3]; }); };
  const auto fail = [=] { try { tarn::forall(grid, [=](Index k) { ++count, a(k + 1) = 9; }); } catch (const tarn::Error&) {} };
  if (how == "control") search(), weigh();
  if (how == "constant") tarn::step([=] { search(), weigh(); });
  if (how == "failure") tarn::step([=] { search(), fail(); });
  if (how == "kill") tarn::step([=] { search(), search(), search(), std::puts(""), std::fflush(stdout), std::getchar(); });
  std::printf("%ld %ld", long(a(0)), count);
} catch (const tarn::Error& error) {
  std::printf("%.60s", error.what());
}
"""
built, cluster = program(SOURCE), Cluster(3)
if (control := cluster.run(built, "control").stdout) != "1 0":
    undecided(f"the control gave {control}")
said = {how: cluster.run(built, how).stdout for how in ("constant", "failure")}
job = cluster.start(built, "kill")
job.stdout.readline()
cluster.signal(1, signal.SIGKILL)
said["kill"] = job.communicate("\n", timeout=120)[0]
verdict(set(said.values()) == {control}, str(said))
