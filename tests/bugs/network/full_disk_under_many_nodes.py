"""A loop that has to spill goes on when one of three machines has a full disk, which its four nodes share."""

from _network import Machines  # isort: skip

import atexit
import os

from rig import must, program, run, undecided, verdict

EACH = 4


def share_a_disk(_cluster: Machines) -> None:
    os.mkdir("disk")
    must("mount", "-t", "tmpfs", "-o", "size=512M", "none", "disk")
    atexit.register(run, "umount", "-l", "disk")
    for node in range(EACH, 2 * EACH):
        os.mkdir(f"disk/node-{node}", 0o700)
        os.mkdir(f"node-{node}")
        must("mount", "--bind", f"disk/node-{node}", f"node-{node}")
        atexit.register(run, "umount", "-l", f"node-{node}")


job = program(
    r"""
#include <cstdio>
#include <tarn/tarn.hpp>
using tarn::Index;
int main() try {
  const auto a = tarn::create<unsigned long>("a", tarn::Domain{Index{32} << 20});
  tarn::forall(a.domain(), [=](Index k) { a(k) = k % 100; });
  std::puts("begun"), std::fflush(stdout), std::getchar();
  tarn::forall(a.domain(), [=](Index k) { a(k) = a(k) * 3 + 1; });
  std::puts(a(77) == 232 ? "saved" : "wrong");
} catch (const tarn::Error& error) { std::puts(error.what()); }
"""
)
cluster = Machines(3, each=EACH, before=share_a_disk, memory="24M")
child = cluster.start(job)
if (said := child.stdout.readline()) != "begun\n":
    undecided(said)
run("sh", "-c", "cat /dev/zero > disk/filler")
said = child.communicate("\n", timeout=300)[0]
verdict(said == "saved\n", said)
