"""The masked elements of a Dask array are assigned and appended as NaN."""

import os

from rig import Cluster, undecided, verdict

SCRIPT = """
import dask.array, netCDF4, numpy as np, tarn, xarray as xr

with netCDF4.Dataset("sst.nc", "w") as file:
    file.createDimension("time", 1), file.createDimension("x", 2)
    file.createVariable("sst", "f4", ("time", "x"), fill_value=1e20)[:] = np.ma.masked_equal([[280.0, 0]], 0)
chunks = dask.array.from_array(netCDF4.Dataset("sst.nc")["sst"], 1)
labelled = xr.DataArray(chunks, dims=("time", "x"))
control = tarn.create("control", (1, 2), "float32")
control[...] = chunks.compute()
print(control.mean(), float(tarn.save(labelled, "saved").mean()))
for name, values in ("dask", chunks), ("xarray", labelled):
    a = tarn.create(name, (1, 2), "float32", dims=("time", "x"), growing=True)
    try:
        a[...] = values
        print(f"{name}:{a.append(values).mean():g}")
    except (TypeError, ValueError):
        print(f"{name}:refused")
"""
done = Cluster().run(os.environ.get("PYTHON", "/usr/bin/python3"), "-c", SCRIPT)
if done.returncode or not done.stdout.startswith("280.0 280.0"):
    undecided((done.stdout + done.stderr)[-300:])
means = done.stdout.split()[2:]
verdict(
    all(one.endswith((":280", ":refused")) for one in means),
    f"the mean of 280 and a masked cell: {' '.join(means)}",
)
