"""If a node whose clock is 15 minutes fast comes to lead the catalog, it removes the hidden arrays of running programs, which fail.

Promise: "No promise rests on a clock", and "a connected program gets no error from a fault but Conflict" (docs/guarantees.md).
What happens: the clocks of nodes 1 and 2 are 15 minutes ahead of node 0's. A program takes a long mean along an axis, whose result is in a
leased array while it runs, as an import's is. Node 0 is killed. The catalog's new leader at once sweeps that array away, though
it is seconds old, and the call fails. A step of the leader's own clock does the same.
Expected: the mean is right, as it is when the clocks agree (the control).
How often: every time. It needs Debian's libfaketime.
Cause: Directory::abandoned and unused_coordinates (store/catalog/directory.cpp) compare one leader's wall clock with another's.
Data groups count such ages in ticks.
"""

# Open bug: expected to fail.

import glob

from _nodes import VALUES, kill, prepare, start, status, until
from rig import Cluster, must, undecided, verdict

library = next(iter(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")), None) or undecided(
    "libfaketime is not installed"
)


def leader(cluster: Cluster) -> int | None:
    return next(
        (group["leader"] for group in status(cluster)["groups"] if group["id"] == "catalog"), None
    )


def mean_across_failover(ahead: str) -> str:
    cluster = Cluster(3)
    cluster.down()
    start(
        cluster,
        1,
        2,
        env={"LD_PRELOAD": library, "FAKETIME": ahead, "FAKETIME_DONT_FAKE_MONOTONIC": "1"},
    )
    cluster.up()
    if not until(lambda: leader(cluster) == 0, 10):
        undecided("node 0 does not lead the catalog")
    prepare(cluster, "tarn.create('a', (1 << 10, 1 << 16))")
    session = cluster.start(
        "/usr/bin/python3",
        "-c",
        VALUES
        + """
import time
began = time.monotonic()
tarn.open('a').mean(0)
rows = int(10 / (time.monotonic() - began)) << 10
print('running', flush=True)
began = time.monotonic()
try: print('right' if (tarn.create('b', (rows, 1 << 16)).mean(0) == 0).all() else 'wrong', time.monotonic() - began)
except tarn.Error as error: print(error)
""",
    )
    session.stdout.readline()
    must("sleep", 1)
    kill(cluster, 0)
    found = session.communicate("\n", timeout=60)[0].strip()
    cluster.down()
    return found


if (control := mean_across_failover("+0"))[:5] != "right":
    undecided(f"with true clocks, {control}")
found = mean_across_failover("+15m")
verdict(found[:5] == "right", f"the mean: {found}")
