"""A loop gives up after a minute of single faults, though every group had a caught-up majority throughout.

Promise (D1): "While every block has a caught-up majority, a connected program gets no error from a fault but Conflict", and a fault "may cost
time" (docs/guarantees.md). The manual's limit, "or after some 60 faults", excuses just this.
What happens: one node at a time is killed and restarted, each after the last has caught up. After 60 s: "gave up after 106 tries: cannot reach node 2".
Expected: the loop ends with the right answer, at the latest once the faults stop.
How often: every run fails, but some meet the error of restarts_in_turn_fail_loop.py first. It needs tries of under a second: 150 slower faults in 189 s passed.
Cause: Chain::recover (src/caller/loops/chain.cpp) and FaultRun (fault_run.hpp) count tries and seconds, and never ask whether a majority is lacking.
"""

# Open bug: expected to fail.

import signal
import time

import _long_loop
import rig

cluster = rig.Cluster(4)
began = []


def strike(count: int) -> None:
    began.append(time.monotonic())
    if began[-1] - began[0] < 80:
        time.sleep(0.05)
        cluster.signal(count % 4, signal.SIGKILL)
        time.sleep(0.4)
        cluster.up()  # It returns once that node has caught up.


_long_loop.under_faults(cluster, 8, 4, strike, 170)
