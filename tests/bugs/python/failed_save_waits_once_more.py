"""Without a majority, `tarn.save` of a computation fails within 90 s, as a loop does."""

import signal
import time

import rig

limit = 130
cluster = rig.Cluster(3, "--threads", 1, "--memory", "512M")
child = cluster.start(
    "/usr/bin/python3",
    "-c",
    """
import numpy as np, tarn, xarray as xr
values = np.random.default_rng(1).random((96, 120, 180))
a = tarn.save(xr.DataArray(values, dims=("t", "y", "x")), "source")
data = xr.Dataset({f"v{k}": (a * k).cumsum("t") for k in range(2)})
print("ready", flush=True)
try:
    for k in range(1000):
        tarn.save(data, f"out{k}/")
except tarn.Error as error:
    print(error, flush=True)
""",
)
if child.stdout.readline() != "ready\n":
    rig.undecided(child.stderr.read()[-300:])
time.sleep(1)
for node in (0, 1):
    cluster.signal(node, signal.SIGKILL)
began = time.monotonic()
while child.poll() is None and time.monotonic() - began < limit:
    time.sleep(0.2)
if child.poll() is None:
    rig.verdict(False, f"the save had not failed {limit:.0f} s after the majority was lost")
took = time.monotonic() - began
rig.verdict(took < 90, f"it failed after {took:.0f} s: {child.stdout.read()}")
