"""A loop that returns after `tarn recover --accept-loss` has ended is saved, whole.

LAG=0 leaves the trigger out: the surviving node has missed nothing.
"""

import os
import time
from collections import Counter

from _nodes import accept_arrays, kill, lose_disk, start, status, until
from rig import Cluster, program, undecided, verdict

filler = program(
    r"""
#include <tarn/tarn.hpp>
#include <atomic>
#include <unistd.h>
#include <cstdio>
#include <thread>
int main() {
  std::vector<tarn::Array<long, 1>> arrays;
  for (int k = 0; k < 24; ++k)
    arrays.push_back(tarn::create<long>("a" + std::to_string(k), tarn::Domain(64).distributed(tarn::Distribution::block_cyclic, {16})));
  std::atomic<bool> going = true;
  std::vector<std::jthread> threads;
  for (const auto a : arrays)
    threads.emplace_back([a, &going] {
      for (long n = 1; going; ++n) try {
        const bool began_before = access("lost", F_OK) != 0;
        tarn::forall(a.domain(), [=](tarn::Index i) { a(i) = n; });
        if (!began_before || access("recovering", F_OK) != 0) continue;
        const std::vector<long> now = a.get();  // It has waited for the recovery.
        std::printf("%ld ", long(std::count(now.begin(), now.end(), n)));
      } catch (const tarn::Error&) { std::printf("error "); }
    });
  std::puts("going"), std::fflush(stdout);
  std::getchar();
  going = false;
}
"""
)
cluster = Cluster(3)
child = cluster.start(filler)
child.stdout.readline()
time.sleep(1)
if os.environ.get("LAG") != "0":
    kill(cluster, 2)
time.sleep(2.5)
lose_disk(cluster, 0, 1)
open("lost", "w").close()
time.sleep(2)
start(cluster, 0, 1, 2)
open("recovering", "w").close()
if not until(
    lambda: cluster.tarn("recover", "--yes", "--accept-loss") and status(cluster)["serving"], 20, 1
):
    undecided("the cluster did not resume")
accept_arrays(cluster)
time.sleep(3)
counts = child.communicate("\n", timeout=150)[0].split()
verdict(
    set(counts) <= {"64", "error"},
    f"of 64 elements, the loops that returned after the recovery had saved {dict(Counter(counts))}",
)
