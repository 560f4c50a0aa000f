"""A loop fails when one machine's worker is killed seven times, though all nodes are up and three other workers are well.

Promise (D1): "While every block has a caught-up majority, a connected program gets no error from a fault but Conflict"
(docs/guarantees.md), and "a worker or a node dies, pauses or is cut off: a delay" (docs/program/errors.md). The manual's limit, "it fails once
nodes that have already lost its worker lose it five more times", excuses just this.
What happens: something outside the program, as the kernel does when another job takes a machine's memory, kills node 1's worker every 2 s.
Each try uses that node again, and the loop fails with "its workers keep ending".
Expected: the loop ends with the right answer, without that node or once the faults stop.
How often: every run.
Cause: Chain::recover (src/caller/loops/chain.cpp) counts Code::kNoWorker over the loop's whole life and blames the body, whatever ended the worker.
"""

# Open bug: expected to fail.

import os
import signal
import time

import _long_loop
import rig

cluster = rig.Cluster(4)


def strike(_: int) -> None:
    time.sleep(2)
    for worker in rig.children(cluster.pid(1)):
        os.kill(worker, signal.SIGKILL)


_long_loop.under_faults(cluster, 8, 4, strike, 15)
