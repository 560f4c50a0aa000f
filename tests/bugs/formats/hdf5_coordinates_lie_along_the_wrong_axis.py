"""An HDF5 coordinate without scales lies along its own axes, or is left out with a warning."""

import h5py
import numpy as np
from rig import Cluster, undecided, verdict

cluster = Cluster()


def axes(kind: str, times: int) -> str:
    label, wanted = ("lat", [1, 2]) if kind == "plain" else ("time", [0])
    with h5py.File(name := f"{kind}{times}.h5", "w") as file:
        file["tas"] = np.ones(shape := (times, 12, 20))
        file[label] = np.random.rand(*(shape[k] for k in wanted))
        file["tas"].attrs["coordinates"] = label
        for axis, scale in ((1, "y"), (2, "x")) if kind == "scales" else ():
            file[scale] = np.arange(shape[axis])
            file[scale].make_scale(scale)
            file["tas"].dims[axis].attach_scale(file[scale])
    done = cluster.tarn("import", name, "--var", "tas", "--as", name)
    if label in done.stderr:
        return "right"
    shown = f"import tarn; a = tarn.open_dataarray('{name}'); print([a.dims.index(d) for d in a.{label}.dims])"
    got = cluster.python(shown).stdout.strip()
    return "right" if got == str(wanted) else f"{label} is along axes {got} for {wanted}"


if (control := [axes("plain", 11), axes("scales", 11)]) != ["right"] * 2:
    undecided(str(control))
seen = {kind: axes(kind, 12) for kind in ("plain", "scales")}
verdict(set(seen.values()) == {"right"}, f"with 12 times and 12 rows, and no warning: {seen}")
