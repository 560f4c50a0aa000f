"""A Dask computation goes on without a node whose interpreters are paused."""

import contextlib
import select
import os
import signal
import time
from pathlib import Path

from rig import Cluster, children, undecided, verdict

SOURCE = """
import time, tarn
def slow(block):
    time.sleep(0.3 * (block.size > 1))
    return block
rain = tarn.open_dataarray("rain", chunks={"time": 1})
rain.sum().compute()
print("ready", flush=True)
print(rain.data.map_blocks(slow, dtype=float).sum().compute(), flush=True)
"""
LIMIT = 40


def descendants(pid: int) -> list[int]:
    return [p for child in children(pid) for p in (child, *descendants(child))]


def send(cluster: Cluster, number: int, name: str = "") -> int:
    count = 0
    for pid in descendants(cluster.pid(2)):
        with contextlib.suppress(OSError):
            if name in Path(f"/proc/{pid}/cmdline").read_text():
                os.kill(pid, number)
                count += 1
    return count


def seconds_with_paused(name: str) -> float:
    cluster = Cluster(3, "--threads", 1, "--memory", "1G")  # In which no node has been set aside.
    cluster.python(
        "import tarn\ntarn.create('rain', (30, 100), dims=('time', 'x'), block=(1, 100))[...] = 1"
    )
    child = cluster.start("/usr/bin/python3", "-c", SOURCE)
    if child.stdout.readline() != "ready\n":
        undecided(child.stderr.read()[-300:])
    time.sleep(1)
    begin = time.monotonic()
    if not send(cluster, signal.SIGSTOP, name):
        undecided("node 2 runs no such process")
    select.select([child.stdout], [], [], LIMIT)
    took = time.monotonic() - begin
    send(cluster, signal.SIGCONT)
    said, errors = child.communicate()
    if said != "3000.0\n":
        verdict(False, f"the computation gave {said} {errors[-200:]}") if name else undecided(
            errors[-300:]
        )
    cluster.down()
    return took


if (control := seconds_with_paused("")) > LIMIT / 2:
    undecided(f"with the whole worker paused it took {control:.1f} s")
took = seconds_with_paused("TARN_INTERPRETER")
verdict(
    took < LIMIT,
    f"with the whole worker paused it ended after {control:.1f} s; with only its interpreter paused, "
    + (f"after {took:.1f} s" if took < LIMIT else f"it had not ended after {LIMIT} s"),
)
