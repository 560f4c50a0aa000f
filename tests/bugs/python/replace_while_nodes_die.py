"""While nodes are killed, each replacement of a Dataset takes effect once, whole, with its coordinates."""

import random
import signal
import time
from pathlib import Path

from rig import Cluster, verdict

PROGRAM = """
import select, sys, numpy as np, xarray as xr, tarn
places = np.random.default_rng(1).integers(2**40, size=20000)  # They need an array of their own.

def version(k):
    return xr.Dataset({"a": ("x", places + k), "b": ("x", k - places)}, {"x": places + k})

tarn.save(version(k := 0), "run/")
while not select.select([sys.stdin], [], [], 0)[0]:
    k += 1
    open("begun", "w").close()
    old = tarn.open_dataset("run/")
    tarn.save((old + 1).assign_coords(x=old.x + 1), "run/", mode="w")
    assert tarn.load(tarn.open_dataset("run/")).equals(version(k)), f"version {k} is not whole"
"""
cluster = Cluster()
program = cluster.start("/usr/bin/python3", "-c", PROGRAM)


def wait_for_a_new_save() -> None:
    Path("begun").unlink(missing_ok=True)
    while program.poll() is None and not Path("begun").exists():
        time.sleep(0.002)


for node in 0, 1, 2:
    wait_for_a_new_save()
    start = time.monotonic()
    wait_for_a_new_save()
    time.sleep(random.random() * (time.monotonic() - start))  # To any point in the save.
    cluster.signal(node, signal.SIGKILL)
    wait_for_a_new_save()
    wait_for_a_new_save()
    cluster.up("--only", node)
error = program.communicate("")[1]
verdict(program.returncode == 0, error[-300:] if program.returncode else "every version was whole")
