"""Two HDF5 files of the very same layout, with a scale on time only, can be imported together."""

import h5py
import numpy as np
from rig import Cluster, undecided, verdict

cluster = Cluster()


def refusal(attached: bool) -> str:
    names = [f"{attached}{k}.h5" for k in range(3)]
    for k, name in enumerate(names):
        with h5py.File(name, "w") as file:
            file["v"], file["time"] = np.ones((3, 10, 20)), np.arange(3.0) + 3 * k
            file["time"].attrs["units"] = "days since 2000-01-01"
            file["lat"] = np.arange(200.0).reshape(10, 20)
            file["v"].attrs["coordinates"] = "time lat"
            if attached:
                file["time"].make_scale("time")
                file["v"].dims[0].attach_scale(file["time"])
    return cluster.tarn("import", *names, "--var", "v", "--as", attached).stderr


if control := refusal(False):
    undecided(control)
verdict(not (said := refusal(True)), said or "they were joined")
