"""A machine whose disk was full gets work again soon after the disk is freed.

Promise: docs/guarantees.md, a full disk: "One of three stops nothing" (D2, D69).
If it were left out for a minute, disks that fill in turn would put a whole step on one machine.
"""

from _network import Machines  # isort: skip

import atexit
import os
import time

from rig import must, program, run, undecided, verdict

NODES = 3


def give_disks(_cluster: Machines) -> None:
    for node in range(NODES):
        os.mkdir(f"node-{node}")
        must("mount", "-t", "tmpfs", "-o", "size=256M,mode=700", "none", f"node-{node}")
        atexit.register(run, "umount", "-l", f"node-{node}")


job = program(
    r"""
#include <unistd.h>
#include <cstdio>
#include <set>
#include <tarn/tarn.hpp>
using tarn::Index;
int main() {
  const Index each = 1 << 15;
  const auto line = tarn::Domain{128 * each}.distributed(tarn::Distribution::block, {each});
  const auto a = tarn::create<Index>("a", line);
  while (std::getchar() == '\n') {
    tarn::forall(line, [=](Index k) { a(k) = k % each == 0 ? getpid() : 0; });
    std::set<Index> workers;
    for (Index k = 0; k < line.size(); k += each) workers.insert(a(k));
    std::printf("%zu\n", workers.size()), std::fflush(stdout);
  }
}
"""
)
cluster = Machines(NODES, before=give_disks, memory="16M")
child = cluster.start(job)


def comes_to_use(workers: int) -> bool:
    assert child.stdin and child.stdout and child.stderr
    deadline = time.monotonic() + 40
    while time.monotonic() < deadline:
        print(file=child.stdin, flush=True)
        if int(child.stdout.readline() or undecided(child.stderr.read())) == workers:
            return True
    return False


if not comes_to_use(NODES):
    undecided("it never used every node")
run("sh", "-c", "cat /dev/zero > node-0/filler; truncate -s -4M node-0/filler")
if not comes_to_use(NODES - 1):
    undecided("it never left the full disk out")
os.remove("node-0/filler")
verdict(comes_to_use(NODES), "the freed disk's machine should get work within 40 s")
