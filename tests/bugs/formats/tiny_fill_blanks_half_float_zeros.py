"""Every real zero of a float16 dataset is silently imported as NaN if its _FillValue is too small for float16, as FLT_MIN or 1e-30 is."""

import h5py
import numpy as np
from rig import Cluster, undecided, verdict

cluster = Cluster()


def imported(name, fill):
    with h5py.File(f"{name}.h5", "w") as file:
        file["rain"] = np.array([0, 1.5, 0], "f2")
        file["rain"].attrs["_FillValue"] = np.float32(fill)
    if cluster.tarn("import", f"{name}.h5", "--var", "rain", "--as", name).returncode:
        return "refused"
    return cluster.python(f"import tarn; print(tarn.open({name!r})[...].tolist())").stdout.strip()


WANTED = "[0.0, 1.5, 0.0]"
if imported("control", -9999) != WANTED:
    undecided("the control failed")
got = imported("tiny", 1.17549435e-38)
verdict(got in (WANTED, "refused"), f"{WANTED} was imported as {got}")
