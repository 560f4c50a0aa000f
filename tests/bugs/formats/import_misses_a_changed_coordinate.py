"""An import notices that a Zarr store's coordinate has changed while it ran."""

import numpy as np
import xarray as xr
import zarr
from _changing import import_while
from rig import SCRATCH, Cluster, undecided, verdict

STORE = SCRATCH / "latest.zarr"
cluster = Cluster(3)
days = np.arange(100)
noise = np.random.default_rng(0).random((100, 300, 300))
time = "time", days, {"units": "days since 2020-01-01"}
xr.Dataset({"day": (("time", "y", "x"), days[:, None, None] + noise)}, {"time": time}).to_zarr(
    STORE
)
store = zarr.open_group(str(STORE))


def attempt(name, change):
    return import_while(cluster, (STORE, "--var", "day", "--as", name), STORE / "day/0.0.0", change)


code, words = attempt(
    "control", lambda: store["day"].__setitem__(..., days[:, None, None] + 1 + noise)
)
if "changed" not in words:
    undecided(f"the control was not refused: {words}")
code, words = attempt("latest", lambda: store["time"].__setitem__(..., days + 1))
if code:
    verdict("latest" not in cluster.tarn("ls").stdout, words)
cluster.tarn("export", "latest", "back.nc")
back = xr.open_dataarray("back.nc", decode_times=False)
verdict(
    int(back[0, 0, 0]) == int(back.time[0]),
    f"import exited 0; day {int(back[0, 0, 0])} is labelled as day {int(back.time[0])}",
)
