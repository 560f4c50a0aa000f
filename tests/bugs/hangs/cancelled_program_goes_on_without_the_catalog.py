"""A cancelled program saves nothing while most of the catalog's nodes are away, and the nodes that it needs missed the cancellation.

If most are away at the time, `tarn cancel` doesn't report success.
"""

import select
import time

from _nodes import kill, replicas, settle, start
from rig import Cluster, program, undecided, verdict

job = program(
    r"""
#include <cstdio>
#include <tarn/tarn.hpp>
int main(int, char** words) try {
  const auto a = tarn::create<int>(words[1], tarn::Domain{5}.distributed(tarn::Distribution::block, {1}));
  for (long k = 0; std::scanf("%ld", &k) == 1; std::fflush(stdout)) {
    tarn::on(a(k), [=] { a(k) += 1; });
    std::puts("saved");
  }
} catch (const tarn::Error& error) { std::puts(error.what()); }
"""
)
cluster = Cluster(5)
if (placed := replicas(cluster))["catalog"] != {0, 1, 2} or placed[4] != {2, 3, 4}:
    undecided(f"the groups are on {placed}")


def resting_after(name: str, element: int):
    child = cluster.start(job, name)
    print(element, file=child.stdin, flush=True)
    if (said := child.stdout.readline()) != "saved\n":
        undecided(said)
    return child


first = resting_after("a", 0)
kill(cluster, 2, 3)
time.sleep(3)  # It stops asking after its worker.
if (cancelled := cluster.tarn("cancel", job.name)).returncode:
    undecided(cancelled.stderr)
start(cluster, 2, 3)
settle(cluster)
second = resting_after("b", 2)  # Of group 4.
kill(cluster, 0, 1)
in_vain = cluster.tarn("cancel", job.name)
print(2, file=first.stdin, flush=True)
select.select([first.stdout], [], [], 2)
start(cluster, 0, 1)
said = first.stdout.readline()
verdict(
    "cancelled" in said and in_vain.returncode != 0 and "may go on" in in_vain.stderr,
    f"the program said: {said}; without the catalog, `tarn cancel` said: {in_vain.stdout}{in_vain.stderr}",
)
