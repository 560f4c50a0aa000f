"""A step that loses its workers never saves noise from one run of a loop beside a total that came of another.

An error is a right answer too, if nothing is saved.
"""

import os
import signal

from rig import Cluster, children, program, undecided, verdict

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <chrono>
#include <cstdio>
#include <numeric>
#include <random>
int main() {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  tarn::remove("noise"), tarn::remove("total");
  const auto noise = tarn::create<long>("noise", tarn::Domain{6000});
  const auto total = tarn::create<long>("total", tarn::Domain{1});
  try {
    tarn::step([&] {
      tarn::forall(noise.domain(), [=](tarn::Index k) {
        std::minstd_rand random(std::chrono::system_clock::now().time_since_epoch().count() + k);
        noise(k) = random() % 1000;
      });
      total(0) = tarn::reduce(noise.domain(), tarn::sum, [=](tarn::Index k) { return +noise(k); });
      std::puts("summed");
      std::getchar();
    });
  } catch (const std::exception&) {
  }
  const auto saved = noise.get();
  std::printf("%ld %ld\n", std::accumulate(saved.begin(), saved.end(), 0L), +total(0));
}
"""
)
cluster, seen = Cluster(), {}
for fault in False, True:
    child = cluster.start(built)
    if child.stdout.readline() != "summed\n":
        undecided(str(child.communicate()))
    if fault:
        for node in range(3):
            for worker in children(cluster.pid(node)):
                os.kill(worker, signal.SIGKILL)
    seen[fault] = child.communicate("\n", timeout=120)[0].split()
if len(seen[False]) != 2 or len(set(seen[False])) != 1 or len(seen[True]) != 2:
    undecided(f"the runs printed {seen}")
verdict(
    len(set(seen[True])) == 1,
    f"after the kill, the saved noise adds up to {seen[True][0]}, and its saved total is {seen[True][1]}",
)
