"""An append refuses values of other stations, even if Tarn can't read their names."""

import numpy as np
import xarray as xr
from rig import Cluster, undecided, verdict

cluster = Cluster()
for day, town in enumerate(["Oslo", "Rome"]):
    towns = np.full(2**22 + 1, town)
    coords = {"time": ("time", [day], {"units": "days since 2000-01-01"}), "town": ("x", towns)}
    snow = ("time", "x"), np.ones((1, towns.size), "i1")
    xr.Dataset({"snow": snow}, coords).to_zarr(f"{day}.zarr")
    done = cluster.tarn("import", "--append", f"{day}.zarr", "--var", "snow", "--as", "snow")
    if day == 0 and done.returncode:
        undecided(done.stderr)
verdict(
    done.returncode != 0 and "may be of different places" in done.stderr, done.stdout + done.stderr
)
