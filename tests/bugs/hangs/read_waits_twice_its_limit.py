"""After a power cut from which only some nodes return, a read fails after about `TARN_WAIT`."""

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
