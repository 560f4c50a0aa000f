"""No loop of a cancelled program is saved, also after the nodes have been restarted in turn."""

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
