"""Dask tells apart two arrays that had one name in turn, also after decode_cf.

That takes a recent xarray to go wrong. PYTHON names another interpreter than the system's.
"""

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
