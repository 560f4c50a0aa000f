"""A loop fails with "its workers keep ending" when nodes crash and restart one at a time, each after the last has caught up.

Promise (D1, D71): "While every block has a caught-up majority, a connected program gets no error from a fault but Conflict", and nodes can be
"restarted in turn, with no error to any program" (docs/guarantees.md). It is the failure of journal/fault-tests.md's sixth check, without the small memory.
What happens: after 15 to 35 restarts, "its workers keep ending: the program has no worker on node 3". No worker ended by itself.
Expected: the loop starts again for as long as the faults last, and then ends with the right answer.
How often: every run.
Cause: a node that has restarted answers Code::kNoWorker, which Chain::recover (src/caller/loops/chain.cpp) counts against the body over the loop's whole life.
"""

# Open bug: expected to fail.

import signal
import time

import _long_loop
import rig

cluster = rig.Cluster(4)


def strike(count: int) -> None:
    time.sleep(0.2)
    cluster.signal(count % 4, signal.SIGKILL)
    time.sleep(0.05)
    cluster.up()  # It returns once that node has caught up.


_long_loop.under_faults(cluster, 8, 4, strike, 90)
