"""A missing date that another program writes into a Zarr export is imported as missing."""

import math

import numpy as np
import zarr
from _small_files import DAYS, netcdf, values_of
from rig import TARN, Cluster, must, undecided, verdict

cluster = Cluster()
file = netcdf("in.nc", v=("x", np.array([10, 20, 30], "i8"), DAYS))
must(TARN, "import", file, "--var", "v", "--as", "v", env=cluster.env)
must(TARN, "export", "v", "export.zarr", env=cluster.env)
array = zarr.open_array("export.zarr/v", "r+")
array[1] = np.datetime64("NaT").astype("i8")
plain = zarr.open_group("plain.zarr", "w").array("v", array[...], fill_value=None)
plain.attrs.update(DAYS, _ARRAY_DIMENSIONS=["x"])


def imported(store, name, *options):
    done = cluster.tarn("import", store, "--var", "v", "--as", name, *options)
    return math.nan if done.returncode else values_of(cluster, name)[1]


if not math.isnan(imported("plain.zarr", "control")):
    undecided("the control has no NaN")
got = imported("export.zarr", "a"), imported("export.zarr", "b", "--fill", "missing")
verdict(all(map(math.isnan, got)), f"NaT became {got[0]}, and with --fill missing {got[1]}")
