"""The loops of a step that has to spill take under 1.7 times as long when one of four machines has a full disk.

Promise: docs/guarantees.md, a full disk: "One of three stops nothing" (D2, D69). Three machines would need 4/3 of the time.
The disk fills after a step that spilled, so the next must avoid it, and not be replayed from its first loop.
The first loop sleeps, so that its time does not depend on the machine, and only the second spills. FULL=0 is the control.
"""

from _network import Machines  # isort: skip

import atexit
import os

from rig import must, program, run, undecided, verdict

NODES, FULL = 4, int(os.environ.get("FULL", 1))


def give_disks(_cluster: Machines) -> None:
    for node in range(NODES):
        os.mkdir(f"node-{node}")
        must("mount", "-t", "tmpfs", "-o", "size=256M,mode=700", "none", f"node-{node}")
        atexit.register(run, "umount", "-l", f"node-{node}")


job = program(
    r"""
#include <unistd.h>
#include <chrono>
#include <cstdio>
#include <tarn/tarn.hpp>
using tarn::Index;
int main() {
  const Index n = Index{12} << 20;
  const auto a = tarn::create<unsigned long>("a", tarn::Domain{n});
  const auto sample = tarn::create<unsigned long>("sample", tarn::Domain{Index{256}});
  tarn::forall(tarn::Domain{Index{256}}, [=](Index k) { a(k * (n / 256)) = 1; });  // Starts workers.
  while (std::getchar() == '\n') {
    const auto began = std::chrono::steady_clock::now();
    std::chrono::duration<double> took{};
    tarn::step([&] {
      tarn::forall(a.domain(), [=](Index k) {
        if (k % (n / 256) == 0) usleep(60000), sample(k / (n / 256)) = a(k);
      });
      tarn::forall(a.domain(), [=](Index k) { a(k) = a(k) + 1; });
      took = std::chrono::steady_clock::now() - began;
    });
    std::printf("%f\n", took.count()), std::fflush(stdout);
  }
}
"""
)
cluster = Machines(NODES, before=give_disks, memory="16M")
child = cluster.start(job)


def time_a_step() -> float:
    assert child.stdin and child.stdout and child.stderr
    print(file=child.stdin, flush=True)
    return float(child.stdout.readline() or undecided(child.stderr.read()))


usual = time_a_step()
for node in range(FULL):
    run("sh", "-c", f"cat /dev/zero > node-{node}/filler")
beside = time_a_step()
verdict(beside < 1.7 * usual, f"{usual:.1f} s with room, and {beside:.1f} s with {FULL} full")
