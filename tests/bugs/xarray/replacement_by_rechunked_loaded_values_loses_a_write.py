"""A replacement by loaded values that have been through Dask or pickle drops no other program's write."""

from rig import Cluster, undecided, verdict

done = Cluster().python(
    """
import pickle, subprocess, sys
import numpy as np, tarn, xarray as xr

def cached(x):
    x.to_netcdf("x.nc")
    return xr.load_dataarray("x.nc") + 1
WAYS = {
    "control": lambda x: x.chunk() + 1,
    "chunks": lambda x: (x.chunk() + 1).compute(),
    "netcdf": cached,
    "pickle": lambda x: pickle.loads(pickle.dumps(x)) + 1,
    "variable": lambda x: x.copy(data=x.variable.data + 1),
}
for name, way in WAYS.items():
    result = way(tarn.save(xr.DataArray(np.zeros(4), dims="x"), name).compute())
    subprocess.run([sys.executable, "-c", f"import tarn; tarn.open({name!r})[0] = 1000"], check=True)
    try:
        tarn.save(result, name, mode="w")
    except tarn.Conflict:
        pass
    print(name, "kept" if tarn.open(name)[0] > 500 else "lost")
"""
)
if done.returncode or not done.stdout.startswith("control kept"):
    undecided((done.stdout + done.stderr)[-300:])
verdict(
    "lost" not in done.stdout, "the other program's write: " + ", ".join(done.stdout.splitlines())
)
