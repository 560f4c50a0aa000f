"""Promise: an array "outlives the program that made it" (docs/program/arrays.md), and an acknowledged write is saved (docs/guarantees.md).
No page for users reserves `.pending/`.
"""


import time

from _lab import Lab, until
from rig import SCRATCH, must, undecided, verdict

(SCRATCH / "later.c").write_text(
    r"""
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* now) {
  const int failed = syscall(SYS_clock_gettime, clock, now);
  if (!failed && clock == CLOCK_REALTIME) now->tv_sec += 2 * 24 * 3600;
  return failed;
}
"""
)
must("gcc", "-shared", "-fPIC", "later.c", "-o", "later.so")
lab = Lab()
ann = lab.user("ann")
names = ["pending/results", ".pending/results", ".coordinates/grid"]
saved = [
    name
    for name in names
    if ann.python(f"import tarn; tarn.create('{name}', (1000,))[...] = 7").returncode == 0
]
for node in range(3):
    lab.stop_node(node)
lab.before = ("env", f"LD_PRELOAD={SCRATCH}/later.so")
for node in range(3):
    lab.start_node(node)
if not until(lab.serves, 30):
    undecided("the cluster did not restart")
time.sleep(8)
lost = [
    name
    for name in saved
    if ann.python(f"import tarn; assert tarn.open('{name}')[0] == 7").returncode
]
if names[0] in lost or names[0] not in saved:
    undecided("the control failed")
verdict(not lost, f"of the saved arrays {saved}, two days later these are gone: {lost}")
