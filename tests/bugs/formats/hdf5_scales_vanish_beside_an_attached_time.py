"""An HDF5 dataset with a scale on its first axis only gets the unattached scales that its other lengths tell."""

import h5py
import numpy as np
from rig import Cluster, undecided, verdict

cluster = Cluster()


def coordinates(attached: bool) -> str:
    with h5py.File(name := f"{attached}.h5", "w") as file:
        file["tas"] = np.ones((4, 10, 20))
        file["tas"].attrs["coordinates"] = "time lat lon"
        for scale, length in ("time", 4), ("lat", 10), ("lon", 20):
            file[scale] = np.arange(float(length))
            file[scale].make_scale(scale)
        if attached:
            file["tas"].dims[0].attach_scale(file["time"])
    warned = cluster.tarn("import", name, "--var", "tas", "--as", name).stderr
    done = cluster.python(
        f"import tarn; a = tarn.open_dataarray('{name}'); print(*a.dims, '/', *sorted(a.coords))"
    )
    return (done.stdout + done.stderr + warned).strip()


if (control := coordinates(False)) != "time lat lon / lat lon time":
    undecided(control)
verdict(
    (seen := coordinates(True)) == control, f"dimensions / coordinates, and any warnings: {seen}"
)
