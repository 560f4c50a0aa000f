"""A connected Dask graph of 5 s ends though its interpreters are killed every 3 s."""

# Open bug: expected to fail.

import contextlib
import os
import select
import signal
from pathlib import Path

from rig import Cluster, children, undecided, verdict

SOURCE = """
import dask, time, tarn
def chain(length):
    value = 0
    for _ in range(length): value = dask.delayed(lambda k: time.sleep(0.25) or k + 1)(value)
    return value.compute(scheduler=tarn.scheduler)
print(chain(1), flush=True)
print(chain(20), flush=True)
"""


def descendants(pid: int) -> list[int]:
    return [one for child in children(pid) for one in (child, *descendants(child))]


cluster = Cluster()
job = cluster.start("/usr/bin/python3", "-c", SOURCE)
if job.stdout.readline() != "1\n":
    undecided(job.stderr.read()[-300:])
for _ in range(6):
    if select.select([job.stdout], [], [], 3)[0]:
        said, errors = job.communicate()
        verdict(said == "20\n", f"it gave {said} {errors[-200:]}")
    for pid in [one for node in range(3) for one in descendants(cluster.pid(node))]:
        with contextlib.suppress(OSError):
            if "TARN_INTERPRETER" in Path(f"/proc/{pid}/cmdline").read_text():
                os.kill(pid, signal.SIGKILL)
verdict(False, "it had not ended after 18 s")
