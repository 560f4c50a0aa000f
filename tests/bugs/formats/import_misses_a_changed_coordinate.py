"""An import doesn't notice that a Zarr store's coordinate changed while it ran, and gives new values the old times.

Promise: docs/reference/files.md, "An import also fails if its file changes while it is read."
What happens: a store of the latest 100 days is updated in place, first its values and then its times. The import
starts between the two, and the times are written while it reads the values. It exits 0 with no warning, and every
value has the wrong day. The same change to a chunk of the variable itself is refused.
Expected: an error and no array, or the values with their own times.
How often: always. The pause only fixes the moment.
Cause (read): stamp_of(path, variable) in src/files/source.cpp covers only the variable's own folder, and not those of
the coordinates, bounds and other variables that are imported with it.
"""

# Open bug: expected to fail.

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
    return import_while(cluster, (STORE, "--var", "day", "--as", name), "/day/0.", change)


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
