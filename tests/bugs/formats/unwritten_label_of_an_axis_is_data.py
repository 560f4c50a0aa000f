"""A label of an axis that was never written, and so holds HDF5's fill value, is missing, or the import fails."""

import h5py
import netCDF4
from _small_files import is_refused
from rig import Cluster, undecided, verdict

cluster = Cluster()


def labels(name, is_axis):
    with h5py.File(f"{name}.h5", "w") as file:
        file.create_dataset("depth", (3,), "f8", fillvalue=-999)[:2] = 10, 20
        file["v"] = [1.0, 2.0, 3.0]
        if is_axis:
            file["depth"].make_scale("depth")
            file["v"].dims[0].attach_scale(file["depth"])
        else:
            file["v"].attrs["coordinates"] = "depth"
    if is_refused(cluster, cluster.tarn("import", f"{name}.h5", "--var", "v", "--as", name), name):
        return ["refused"]
    cluster.tarn("export", name, f"{name}.nc")
    return netCDF4.Dataset(f"{name}.nc")["depth"][:].tolist()


if -999 in (control := labels("control", False)):
    undecided(f"the control gave {control}")
seen = labels("axis", True)
verdict(-999 not in seen, f"as an axis: {seen}. As another coordinate: {control}")
