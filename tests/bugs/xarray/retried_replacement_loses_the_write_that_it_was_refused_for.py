"""A replacement that was refused for another program's write is refused again, if its line is run again on the same stale values."""

from rig import Cluster, undecided, verdict

done = Cluster().python(
    """
import subprocess, sys
import numpy as np, scipy.ndimage, tarn, xarray as xr

for name, last in ("control", lambda v: v), ("astype", lambda v: v.astype("float32")):
    a = tarn.save(xr.DataArray(np.zeros(4), dims="x"), name)
    smooth = scipy.ndimage.uniform_filter(a, 2)
    subprocess.run([sys.executable, "-c", f"import tarn; tarn.open({name!r})[0] = 1000"], check=True)
    refused = 0
    for _ in range(2):
        try:
            tarn.save(a.copy(data=last(smooth)), name, mode="w")
        except tarn.Conflict:
            refused += 1
    print(name, "kept" if tarn.open(name)[0] > 500 else "lost", "after", refused, "conflicts")
"""
)
if done.returncode or not done.stdout.startswith("control kept"):
    undecided((done.stdout + done.stderr)[-300:])
verdict(
    "lost" not in done.stdout, "the other program's write: " + ", ".join(done.stdout.splitlines())
)
