"""A node that is asked to stop hands over its leads, and waits for an open step to be saved."""

import signal
import subprocess
import time

from _racks import Machines

import rig

SOURCE = r"""
#include <cstdio>
#include <tarn/tarn.hpp>
int main() {
  const auto a = tarn::create<long>("field", tarn::Domain(1 << 22));
  for (int round = 0; round < 2; ++round) {
    tarn::step([&] {
      tarn::forall(a.domain(), [=](tarn::Index k) { a(k) += 1; });
      std::printf("%ld\n", +a(5)), std::fflush(stdout), std::getchar();
    });
  }
}
"""
cluster = Machines("abcd")
program = cluster.start(rig.program(SOURCE))
assert program.stdin and program.stdout
program.stdout.readline()
node = cluster.nodes[0]
node.send_signal(signal.SIGTERM)
time.sleep(4)
end = time.monotonic() + 30
while any(group["leader"] == 0 for group in cluster.status()["groups"]):
    if time.monotonic() > end:
        rig.verdict(False, "the node still leads a group")
if node.poll() is not None:
    rig.verdict(False, "the node did not wait for the step")
print(file=program.stdin, flush=True)
second = program.stdout.readline().strip()
try:
    node.wait(20)
except subprocess.TimeoutExpired:
    rig.verdict(False, "the node was given the next step too")
print(file=program.stdin, flush=True)
rig.verdict(
    (node.returncode, second, program.wait()) == (0, "2", 0),
    f"the node exited with {node.returncode}, and the program said {second}",
)
