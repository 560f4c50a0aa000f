"""An HDF5 dataset that is longer than its dimension scale is not cut to the scale's length."""

import h5py
import numpy as np
from _small_files import is_refused, said, values_of
from rig import Cluster, undecided, verdict

cluster = Cluster()
READINGS = [10, 11, 12, 13, 14]


def imported(name, times):
    with h5py.File(f"{name}.nc", "w") as file:
        time = file.create_dataset("time", data=np.arange(float(times)))
        time.make_scale("time")
        file.create_dataset("v", data=np.array(READINGS, "f8")).dims[0].attach_scale(time)
    return cluster.tarn("import", f"{name}.nc", "--var", "v", "--as", name)


control = imported("even", 5)
if control.returncode or values_of(cluster, "even") != READINGS:
    undecided(f"the control failed: {said(control)}")
done = imported("short", 3)
if done.returncode:
    verdict(is_refused(cluster, done, "short"), said(done))
values = values_of(cluster, "short")
verdict(values == READINGS, f"import exited 0 ({said(done)}); {READINGS} became {values}")
