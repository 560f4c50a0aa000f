"""Without a majority, `tarn.save` of a Dataset does not wait 30 s for each hidden array that it would remove."""

import signal
import subprocess

import rig

cluster = rig.Cluster(3)
saver = cluster.start(
    "/usr/bin/python3",
    "-c",
    """
import numpy as np, tarn, xarray as xr
x = np.random.default_rng(1).random(9000)  # Large coordinates have arrays of their own.
data = xr.Dataset({f"v{k}": ("x", x * k) for k in range(12)}, {"x": x})
from tarn import _datasets
open_them = _datasets._dataset_of
def once_they_are_made(*arguments):
    print(flush=True)
    input()
    return open_them(*arguments)
_datasets._dataset_of = once_they_are_made
try:
    tarn.save(data, "out/")
except tarn.Error as error:
    print("failed:", error, flush=True)
""",
)
if saver.stdout.readline() != "\n":
    rig.undecided(saver.stderr.read()[-300:])
for node in 0, 1:
    cluster.signal(node, signal.SIGKILL)
try:
    said = saver.communicate("\n", timeout=300)[0]
except subprocess.TimeoutExpired:
    said = "it had not ended after 300 s"
rig.verdict(said.startswith("failed:"), said)
