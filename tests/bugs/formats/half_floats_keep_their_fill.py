"""In an HDF5 dataset of float16, cells that hold its _FillValue of -9999 are imported as data, as -10000."""

import h5py
import numpy as np
from _small_files import values_of
from rig import Cluster, undecided, verdict

cluster = Cluster()


def imported(dtype):
    with h5py.File(f"{dtype}.h5", "w") as file:
        file["v"] = np.array([1.5, -9999, 3], dtype)
        file["v"].attrs["_FillValue"] = -9999.0
        assert (file["v"][:] == file["v"].attrs["_FillValue"]).sum() == 1
    refused = cluster.tarn("import", f"{dtype}.h5", "--var", "v", "--as", dtype).returncode
    return "refused" if refused else str(values_of(cluster, dtype))


WANTED = "[1.5, nan, 3.0]"
if imported("float32") != WANTED:
    undecided("the control failed")
got = imported("float16")
verdict(got in (WANTED, "refused"), f"{WANTED} was imported as {got}")
