"""An HDF5 variable's 2-D latitudes are silently parted from its axes, so that xarray shows none, if any two of the file's scales are equally long."""

import h5py
import numpy as np
from rig import Cluster, undecided, verdict

cluster = Cluster()


def imported(times):
    with h5py.File(f"t{times}.h5", "w") as file:
        file["v"], file["lat"] = np.ones((times, 4, 5)), np.arange(20.0).reshape(4, 5)
        file["v"].attrs["coordinates"] = "lat"
        for axis, name in enumerate(("time", "row", "column")):
            file[name] = np.arange(file["v"].shape[axis])
            file[name].make_scale(name)
            file["v"].dims[axis].attach_scale(file[name])
    done = cluster.tarn("import", f"t{times}.h5", "--var", "v", "--as", f"t{times}")
    shown = f"import tarn; a = tarn.open_dataarray('t{times}'); print(a.lat.dims if 'lat' in a.coords else None)"
    return cluster.python(shown).stdout.strip(), done.stderr


WANTED = "('row', 'column')"
if (control := imported(3))[0] != WANTED:
    undecided(f"with 3 times: {control}")
got, warning = imported(4)
verdict(
    got == WANTED or "lat" in warning,
    f"with 4 times, lat is {got}, and the import's warning was {warning!r}",
)
