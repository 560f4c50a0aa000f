"""An HDF5 dataset with a scale on its first axis only is imported with distinct axes, and opens in xarray."""

import h5py
import numpy as np
from rig import Cluster, undecided, verdict

cluster = Cluster()


def opened(attached: bool) -> str:
    with h5py.File(name := f"{attached}.h5", "w") as file:
        file["tas"], file["time"] = np.ones((6, 12, 20)), np.arange(6.0)
        file["lat"], file["lon"] = np.random.rand(2, 12, 20)
        file["tas"].attrs["coordinates"] = "lat lon"
        if attached:
            file["time"].make_scale("time")
            file["tas"].dims[0].attach_scale(file["time"])
    cluster.tarn("import", name, "--var", "tas", "--as", name)
    done = cluster.python(
        f"import tarn; a = tarn.open_dataarray('{name}'); print(len(set(a.dims)), a.lat.dims == a.dims[1:])"
    )
    return (done.stdout + done.stderr).splitlines()[-1]


if (control := opened(False)) != "3 True":
    undecided(control)
verdict((seen := opened(True)) == "3 True", f"three axes, with lat along the last two: {seen}")
