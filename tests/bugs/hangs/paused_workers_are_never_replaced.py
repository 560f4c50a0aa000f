"""Workers that were paused one at a time are never replaced, so at the third a loop hangs for good, with no message.

Promise: docs/guarantees.md, "a paused worker ... does not hold up a call for as long as the fault lasts", and
docs/program/errors.md, of TARN_WAIT: "A loop may wait about a minute longer."
What happens: a program's worker is paused on one node, and later on the second. The nodes know it, and loops go round
them, but the workers stay. When the third is paused, the next loop waits for ever, though all nodes are healthy and
other programs run. With TARN_WAIT=2 it has neither failed nor said anything after 80 s.
Expected: the loop ends, on new workers.
How often: 3 of 3 runs.
Cause (read): Supervisor::keep (src/node/supervisor.cpp) reports a stalled worker, but nothing ends it, and
Machine::after_silence (src/caller/recovery/machine.cpp) counts a pause as explained, so it never gives up.
"""

# Open bug: expected to fail.

import os
import select
import signal

from rig import Cluster, children, program, undecided, verdict

job = program(
    r"""
#include <unistd.h>
#include <cstdio>
#include <tarn/tarn.hpp>
int main() {
  const auto line = tarn::Domain{tarn::Index{64}}.distributed(tarn::Distribution::block_cyclic, {1});
  const auto a = tarn::create<int>("a", line);
  for (;; usleep(300000)) tarn::forall(line, [=](tarn::Index k) { a(k) += 1; }), std::puts("done"), std::fflush(stdout);
}
"""
)
cluster = Cluster(3)
child = cluster.start(job, env={"TARN_WAIT": "2"})
child.stdout.readline()
for node in range(3):
    for worker in children(cluster.pid(node)):
        os.kill(worker, signal.SIGSTOP)
    for _ in range(8):
        if select.select([child.stdout], [], [], 80)[0] and child.stdout.readline():
            continue
        if node == 0:
            undecided("the control, with one paused worker, failed")
        state = "hung for 80 s" if child.poll() is None else "failed"
        child.kill()
        verdict(
            False,
            f"with {node + 1} paused workers a loop {state}; it said: {child.stderr.read()[-200:]!r}",
        )
verdict(True, "all loops ended")
