"""A Zarr 2 export that has lost a chunk is refused, though zarr has rewritten its .zarray with the same contents."""

import os

import zarr
from _small_files import is_refused, netcdf, values_of
from rig import Cluster, undecided, verdict

cluster = Cluster()
cluster.tarn("import", netcdf("in.nc", v=("x", [1.0, 2.0, 3.0, 4.0])), "--var", "v", "--as", "v")


def imported(name, is_rewritten):
    cluster.tarn("export", "v", f"{name}.zarr", "--chunks", "x=2")
    if is_rewritten:
        zarr.open_array(f"{name}.zarr/v").resize(4)
    os.remove(f"{name}.zarr/v/1")
    done = cluster.tarn("import", f"{name}.zarr", "--var", "v", "--as", name)
    return "refused" if is_refused(cluster, done, name) else values_of(cluster, name)


if (control := imported("control", False)) != "refused":
    undecided(f"the control gave {control}")
seen = imported("rewritten", True)
verdict(seen == "refused", f"the import gave {seen}")
