"""A lone program's replacement doesn't conflict with what its own threads have written."""

from rig import Cluster, undecided, verdict

done = Cluster().python(
    """
import dask.array as da, numpy as np, scipy.ndimage, tarn, xarray as xr
for name, write in ("control", lambda v, to: to.__setitem__(..., v)), ("store", da.store):
    float(tarn.save(xr.DataArray(np.zeros(4), dims="x"), name).mean())
    write(da.ones(4, chunks=2), tarn.open(name))
    a = tarn.open_dataarray(name)
    try: tarn.save(a.copy(data=scipy.ndimage.uniform_filter(a, 2)), name, mode="w"); print(name, "saved")
    except tarn.Conflict: print(name, "Conflict")
"""
)
if done.returncode or not done.stdout.startswith("control saved"):
    undecided((done.stdout + done.stderr)[-300:])
verdict("Conflict" not in done.stdout, done.stdout)
