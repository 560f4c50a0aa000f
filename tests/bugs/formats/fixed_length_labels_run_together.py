"""An HDF5 coordinate of fixed-length strings is imported with wrong labels, or crashes the import of a sound file."""

import h5py
import numpy as np
from _small_files import evaluated, said
from rig import Cluster, undecided, verdict

cluster = Cluster()


def imported(name, labels, dtype):
    with h5py.File(f"{name}.h5", "w") as file:
        file["v"] = [1.0, 2.0, 3.0]
        file["station"] = np.array(labels, dtype)
        file["station"].make_scale()
        file["v"].dims[0].attach_scale(file["station"])
    done = cluster.tarn("import", f"{name}.h5", "--var", "v", "--as", name)
    if done.returncode:
        return said(done)
    return evaluated(cluster, f"tarn.open_dataarray({name!r}).station.values.tolist()")


CODES, TOWNS = ["ENGM", "EGLL", "LIRF"], ["Longyearbyen", "Oslo", "Rome"]
if imported("control", CODES, h5py.string_dtype()) != CODES:
    undecided("the control failed")
codes, towns = imported("codes", CODES, "S"), imported("towns", TOWNS, "S")
verdict((codes, towns) == (CODES, TOWNS), f"{CODES} became {codes}, and {TOWNS} gave {towns}")
