"""An HDF5 dataset whose first axis has no dimension scale is imported with its y and x swapped."""

import h5py
import numpy as np
from _small_files import evaluated
from rig import Cluster, undecided, verdict

cluster = Cluster()
Y, X = [50.0, 51.0, 52.0], [10.0, 11.0, 12.0]


def axes_after_import(name, attached, attributes={}):
    """Which axis y and x each lie along. None for one that was left out, or if the import was refused."""
    with h5py.File(f"{name}.h5", "w") as file:
        file["v"] = np.broadcast_to(np.add.outer(np.array(Y) * 100, X), (2, 3, 3))
        file["v"].attrs.update(attributes)
        for axis, (key, values) in enumerate({"member": [0, 1], "y": Y, "x": X}.items()):
            if key != "member" or key in attached:
                file[key] = values
            if key in attached:
                file[key].make_scale(key)
                file["v"].dims[axis].attach_scale(file[key])
    if cluster.tarn("import", f"{name}.h5", "--var", "v", "--as", name).returncode:
        return [None, None]
    return evaluated(
        cluster,
        f"[a.dims.index(a[k].dims[0]) if k in a.coords else None for a in [tarn.open_dataarray({name!r})] for k in ('y', 'x')]",
    )


if axes_after_import("control", ("member", "y", "x")) != [1, 2]:
    undecided("the control failed")
got = {
    "scales on y and x": axes_after_import("scales", ("y", "x")),
    'coordinates="y x"': axes_after_import("named", (), {"coordinates": "y x"}),
}
right = all(y in (1, None) and x in (2, None) for y, x in got.values())
verdict(right, f"y and x lie along axes [1, 2] in the file, and in the array along {got}")
