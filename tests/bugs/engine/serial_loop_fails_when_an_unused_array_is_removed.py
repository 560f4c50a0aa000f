"""A serial loop goes on while other programs remove arrays that it has open, but never uses.

A node is paused meanwhile, so that groups hear of each removal far apart.
"""

import signal

from _bodies import program
from rig import TARN, Cluster, verdict

built = program(
    r"""
#include <poll.h>
long count;
void test(const std::string&) {
  const auto a = fresh<long>("a", Domain{10});
  for (int k = 0; k < 150; ++k) tarn::create<long>("unused-" + std::to_string(k), Domain{10 + k});
  std::puts("open");
  int failed = 0;
  for (pollfd input{0, POLLIN, 0}; poll(&input, 1, 0) == 0;) try {
    // It runs in the program, and so locks every open array.
    tarn::forall(a.domain(), [=](Index k) { a(k) = ++count, std::srand(1); });
  } catch (const tarn::Error& error) { show(error), ++failed; }
  std::printf("%d failed", failed);
}
"""
)
cluster = Cluster(3)
child = cluster.start(built)
child.stdout.readline()
for node in range(3):
    cluster.signal(node, signal.SIGSTOP)
    for first in range(50 * node, 50 * node + 50, 5):
        removals = [cluster.start(TARN, "rm", "--now", f"unused-{first + k}") for k in range(5)]
        for removal in removals:
            removal.communicate()
    cluster.signal(node, signal.SIGCONT)
said, errors = child.communicate()
verdict(said == "0 failed", said[-200:] or errors[-200:])
