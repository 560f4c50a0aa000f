"""A cancelled program runs and writes again, once the nodes have been restarted in turn.

Promise: after `tarn cancel` a program "is refused new" workers (docs/operate/commands.md), and gets "an error from each loop"
(docs/program/errors.md).
What happens: a service that catches errors and tries again is cancelled, and its loops fail. Only the nodes remember that, in memory,
among their last 1,024 endings of any worker. After a rolling restart, its loops are saved again. By the code, 1,024 other programs
ending has the same effect.
Expected: no loop of a cancelled program is ever saved. The control is the time before the restart.
How often: always.
Cause: src/node/supervisor.cpp, Supervisor::remember; and src/caller/loops/workers.cpp doesn't keep the refusal.
"""

# Open bug: expected to fail.

import time

from _lab import PYTHON, Lab, until
from rig import TARN, program, undecided, verdict

service = program(
    r"""
#include <unistd.h>
#include <iostream>
#include <tarn/tarn.hpp>
int main() {
  auto a = tarn::create<double>("a", tarn::Domain{600000});
  for (;; usleep(100000)) {
    try {
      tarn::forall(a.domain(), [=](tarn::Index i) { a(i) += 1; });
    } catch (const tarn::Error&) {
    }
  }
}
"""
)
lab = Lab()
lab.user("ann").start(service)
if not until(lambda: lab.status()["programs"], 20):
    undecided("the program did not start")
time.sleep(1)
lab.must(TARN, "cancel", "program")


def saved() -> float:
    time.sleep(3)
    return float(lab.must(PYTHON, "-c", "import tarn; print(tarn.open('a')[0])"))


if (before := saved()) != saved():
    verdict(False, "the program went on right after `tarn cancel`")
for node in range(3):
    lab.stop_node(node)
    lab.start_node(node)
    until(lab.serves, 20)
after = saved()
verdict(
    after == before,
    f"the cancelled program saved {after - before:.0f} more loops after the nodes were restarted in turn",
)
