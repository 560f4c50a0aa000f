"""A body that keeps making small temporary files can't use up the disk's inodes, so other users' loops still run.

The disk has an inode for each 16 KiB, as ext4 has by default.
"""

import os
import time

from _lab import Lab, said, small_disk, until
from rig import program, undecided, verdict

disk = small_disk("size=640m,nr_inodes=40960")
untidy = program(
    r"""
#include <unistd.h>
#include <cstdio>
#include <cstdlib>
#include <tarn/tarn.hpp>
int main() {
  // It is one iteration, as the loop leaves its worker once an iteration has left a file.
  tarn::forall(tarn::Domain{1}, [](tarn::Index) {
    for (long i = 0;; ++i, usleep(100)) {
      if (FILE* file = std::fopen((std::string(std::getenv("TMPDIR")) + "/cell-" + std::to_string(i)).c_str(), "w")) {
        std::fputs("done\n", file);
        std::fclose(file);
      }
    }
  });
}
"""
)
lab = Lab(data=disk)
ann, bob = lab.user("ann"), lab.user("bob")
loop = lambda name: said(
    bob.python(
        f"import tarn; a = tarn.create('{name}', (600000,)); a[...] = 1; print(a.sum())", limit=40
    ),
    260,
)
if (control := loop("control")) != "600000.0":
    undecided(f"the control gave: {control}")
free = os.statvfs(disk).f_ffree
running = ann.start(untidy)
while running.poll() is None and os.statvfs(disk).f_ffree > free - 100:
    time.sleep(0.005)
if running.poll() is not None:
    undecided(f"the body made no files on a node: {running.stdout.read()}")
until(lambda: running.poll() is not None or os.statvfs(disk).f_ffree == 0, 40)
until(lambda: running.poll() is not None, 5)
facts = os.statvfs(disk)
outcome = loop("later")
verdict(
    outcome == "600000.0",
    f"with {facts.f_ffree} inodes and {facts.f_bavail * facts.f_frsize >> 20} MiB free, Bob's loop gave: {outcome}",
)
