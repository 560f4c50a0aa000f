"""With a recent xarray, Dask takes two arrays that had one name in turn for each other, if they were decoded by decode_cf.

Promise: docs/program/python.md, the engine "opens an array as xarray does a file".
How often: always with xarray 2026.9, and never with Debian 12's. PYTHON names another interpreter than the system's.
Cause: decode_cf makes plain variables of the engine's, which then don't add their suffix to Dask's keys.
"""

# Open bug: expected to fail.

import os

import rig

SOURCE = """
import numpy as np, xarray as xr, tarn
opened = []
for value in (1.0, 5.0):
    if opened:
        tarn.rename("latest", "old")
    tarn.save(xr.DataArray(np.full((4, 6), value), dims=("y", "x")), "latest")
    raw = xr.open_dataset("tarn://latest", engine="tarn", decode_cf=False)
    opened.append(xr.decode_cf(raw).chunk({"y": 2})["latest"])
print(xr.__version__, float((opened[1] - opened[0]).mean()))
"""

python = os.environ.get("PYTHON", "/usr/bin/python3")
version, found = rig.must(python, "-c", SOURCE, env=rig.Cluster().env).split()
rig.verdict(found == "4.0", f"with xarray {version}, 5 - 1 is {found}")
