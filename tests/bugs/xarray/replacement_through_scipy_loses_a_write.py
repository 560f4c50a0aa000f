"""Replacing an array by a SciPy or NumPy function of it drops no other program's write."""

from rig import Cluster, undecided, verdict

done = Cluster().python(
    """
import subprocess, sys
import numpy as np, scipy.signal, tarn, xarray as xr

WAYS = {
    "control": lambda a: xr.apply_ufunc(scipy.signal.detrend, a),
    "detrend": lambda a: a.copy(data=scipy.signal.detrend(a)),
    "where": lambda a: a.copy(data=np.where(a < 0, 0, a)),
}
for name, way in WAYS.items():
    result = way(tarn.save(xr.DataArray(np.zeros((2, 8)), dims=("x", "time")), name))
    subprocess.run([sys.executable, "-c", f"import tarn; tarn.open({name!r})[0, 3] = 1000"], check=True)
    try:
        tarn.save(result, name, mode="w")
    except tarn.Conflict:
        pass
    print(name, "kept" if tarn.open(name)[0, 3] > 500 else "lost")
"""
)
if done.returncode or not done.stdout.startswith("control kept"):
    undecided((done.stdout + done.stderr)[-300:])
verdict(
    "lost" not in done.stdout, "the other program's write: " + ", ".join(done.stdout.splitlines())
)
