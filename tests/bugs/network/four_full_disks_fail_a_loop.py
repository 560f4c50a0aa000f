"""A loop that has to spill goes on when four of sixteen machines have full disks, and no two of those share a group.

Promise: docs/guarantees.md, a full disk: "One of three stops nothing"; no error from a fault while every block has a
caught-up majority; "Data beyond `--memory` changes time only" (D1, D30, D69).
"""

from _network import Machines  # isort: skip

import atexit
import itertools
import os

from rig import must, program, run, undecided, verdict

NODES, FULL = 16, int(os.environ.get("FULL", 4))


def give_disks(_cluster: Machines) -> None:
    for node in range(NODES):
        os.mkdir(f"node-{node}")
        must("mount", "-t", "tmpfs", "-o", "size=256M,mode=700", "none", f"node-{node}")
        atexit.register(run, "umount", "-l", f"node-{node}")


job = program(
    r"""
#include <cstdio>
#include <tarn/tarn.hpp>
using tarn::Index;
int main() try {
  const auto a = tarn::create<unsigned long>("a", tarn::Domain{Index{48} << 20});
  tarn::forall(a.domain(), [=](Index k) { a(k) = k % 100; });
  std::puts("begun"), std::fflush(stdout), std::getchar();
  tarn::forall(a.domain(), [=](Index k) { a(k) = a(k) * 3 + 1; });
  std::puts(a(77) == 232 ? "saved" : "wrong");
} catch (const tarn::Error& error) { std::puts(error.what()); }
"""
)
cluster = Machines(NODES, before=give_disks, memory="24M")
groups = [
    {replica["node"] for replica in group["replicas"]} for group in cluster.status()["groups"]
]
apart = (
    nodes
    for nodes in itertools.combinations(range(NODES), FULL)
    if all(len(group & set(nodes)) < 2 for group in groups)
)
full = next(apart, None) or undecided("no such nodes")
child = cluster.start(job)
if (said := child.stdout.readline()) != "begun\n":
    undecided(said)
for node in full:
    run("sh", "-c", f"cat /dev/zero > node-{node}/filler")
said = child.communicate("\n", timeout=100)[0]
verdict(said == "saved\n", f"with nodes {full} full: {said}")
