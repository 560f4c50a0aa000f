"""A step that only reads, and that waits between its first read and the others."""

import signal
import time
from typing import Callable

from _nodes import prepare
from rig import Cluster, program

OLD = "the old values"
READER = program(
    r"""
#include <tarn/tarn.hpp>
#include <iostream>
int main() {
  auto a = tarn::open<std::int64_t, 1>("a");
  try {
    tarn::step([&] {
      const std::int64_t first = a(0);
      std::cout << first << std::endl, std::cin.get();
      bool same = true;
      for (tarn::Index i = 0; i < 256 * 1024; i += 1024) same &= a(i) == first;
      std::cout << (same ? "the old values" : "other values") << std::endl;
    });
  } catch (const tarn::Error& error) {
    std::cout << error.what() << std::endl;
  }
}
"""
)


def read_across(change: Callable[[Cluster], None]) -> tuple[str, float]:
    """Suspends the step while the cluster is changed and the array overwritten. Gives what it then says, and the pause."""
    cluster = Cluster(3)
    prepare(cluster, "tarn.create('a', (256 * 1024,), 'int64', block=(1024,))[...] = 1")
    step = cluster.start(READER)
    step.stdout.readline()
    time.sleep(2)
    step.send_signal(signal.SIGSTOP)
    began = time.monotonic()
    change(cluster)
    prepare(cluster, "tarn.open('a')[...] = 2")
    time.sleep(8)
    step.send_signal(signal.SIGCONT)
    pause = time.monotonic() - began
    said = step.communicate("\n", timeout=100)[0].strip()
    return said, pause
