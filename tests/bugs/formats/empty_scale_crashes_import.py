"""An HDF5 file whose dimension scale has no values is imported, or refused with a message."""

import h5py
from _small_files import is_refused, said, values_of
from rig import Cluster, undecided, verdict

cluster = Cluster()


def imported(name, shape):
    with h5py.File(f"{name}.nc", "w") as file:
        scale = file.create_dataset("x", shape, "i4")
        scale.make_scale("x")
        file.create_dataset("v", data=[1.0, 2.0, 3.0]).dims[0].attach_scale(scale)
    return cluster.tarn("import", f"{name}.nc", "--var", "v", "--as", name)


control = imported("full", (3,))
if control.returncode:
    undecided(f"the control failed: {said(control)}")
done = imported("null", None)
if done.returncode:
    verdict(is_refused(cluster, done, "null"), f"import ended with {done.returncode}: {said(done)}")
verdict(values_of(cluster, "null") == [1, 2, 3], said(done))
