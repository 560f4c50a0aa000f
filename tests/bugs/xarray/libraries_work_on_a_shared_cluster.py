"""The probes that common libraries make fail no task of a user's. PYTHON names another interpreter."""

import os
from pathlib import Path

from _shared_cluster import Shared
from rig import SCRATCH, verdict

PYTHON = Path(os.environ.get("PYTHON", "/usr/bin/python3"))
(DATA := SCRATCH / "data").mkdir()
JOB = f"""
import dask, importlib.util, numpy as np, tarn, xarray as xr
values = xr.Dataset({{"v": ("x", np.arange(4.0))}})
values.to_netcdf("{DATA}/a.nc"), values.to_zarr("{DATA}/a.zarr")
wanted = "scipy.stats pandas netCDF4 h5py zarr matplotlib.pyplot numba".split()
names = [one for one in wanted if importlib.util.find_spec(one.split(".")[0])]
def task():
    modules = {{name: importlib.import_module(name) for name in names}}
    total = eval("lambda a: a.sum()", {{}})
    total = modules["numba"].njit(total) if "numba" in modules else total
    read = xr.load_dataset("{DATA}/a.nc").v + xr.open_zarr("{DATA}/a.zarr", chunks=None).v
    return total(np.eye(4) @ read.values)
print(dask.delayed(task)().compute(scheduler=tarn.scheduler))
"""
readable = DATA, PYTHON.parents[1], "/etc/matplotlibrc"
cluster = Shared(3, *(word for path in readable for word in ("--allow-read", path)))
done = cluster.run(PYTHON, "-c", JOB, env=cluster.user("ann"), limit=400)
verdict(done.stdout == "12.0\n", done.stdout or done.stderr[-600:])
