"""After a power cut from which only some nodes return, a read of one element waits twice `TARN_WAIT` before it fails.

Promise: docs/program/errors.md, "`TARN_WAIT` is the number of seconds for which a program waits for a cluster that doesn't answer", and
only "a loop may wait about a minute longer". docs/guarantees.md, "Without a majority, operations wait and then fail. `TARN_WAIT` sets how long".
What happens: all three nodes are killed, and two start again. A running program's reads, from four threads, fail only after about
twice its `TARN_WAIT`, and a lone read after 1.5 times. With the default of 30 s, reads and writes took 54 to 64 s.
Expected: it fails after about `TARN_WAIT`, as it does while no node has started again.
How often: 3 of 3 runs.
Cause (read): Router::on_reply in src/store/blocks/router.cpp counts at most 2 * kRouterCalls.patience of each attempt toward the
deadline. A node that has restarted holds each attempt for longer than that, while Rights::ask_catalog waits for the catalog.
"""

# Open bug: expected to fail.

import signal
import time

from rig import Cluster, undecided, verdict

WAIT = 15
READER = """
import sys, time, tarn
from concurrent.futures import ThreadPoolExecutor
a = tarn.create("a", (8,), "int64")
a[0] = 7
print(a[0], flush=True)
def seconds_to_fail(thread):
    time.sleep(thread / 4)
    begin = time.monotonic()
    try:
        a[0]
    except tarn.Error:
        return time.monotonic() - begin
    return -1
for _ in sys.stdin:
    print(max(ThreadPoolExecutor(4).map(seconds_to_fail, range(4))), flush=True)
"""

cluster = Cluster(3)
reader = cluster.start("/usr/bin/python3", "-c", READER, env={"TARN_WAIT": str(WAIT)})
if reader.stdout.readline().strip() != "7":
    undecided(reader.stderr.read()[-300:])


def seconds_to_fail() -> float:
    print(file=reader.stdin, flush=True)
    return float(reader.stdout.readline())


for node in range(3):
    cluster.signal(node, signal.SIGKILL)
time.sleep(1)
control = seconds_to_fail()
if not 0 < control < WAIT + 5:
    undecided(f"with no node running, the read took {control:.1f} s")
cluster.up("--only", 0, 1)
took = seconds_to_fail()
if took < 0:
    undecided("the read was answered")
verdict(
    took < WAIT + 6,
    f"with TARN_WAIT={WAIT}, a read failed after {control:.1f} s with no node running, and after {took:.1f} s with two restarted",
)
