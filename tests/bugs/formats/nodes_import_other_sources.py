"""With HDF5_VDS_PREFIX or HDF5_EXT_PREFIX set, an import on the nodes silently takes its values from other files than one in the command."""

import os

import h5py
import numpy as np
from _small_files import values_of
from rig import Cluster, undecided, verdict

cluster = Cluster()
for folder, value in ("run1", 1.0), ("run2", 2.0):
    os.mkdir(folder)
    with h5py.File(f"{folder}/part.h5", "w") as file:
        file["v"] = np.full(4, value)
layout = h5py.VirtualLayout((4,), "f8")
layout[:] = h5py.VirtualSource("part.h5", "v", (4,))
with h5py.File("run1/all.h5", "w", libver="latest") as file:
    file.create_virtual_dataset("virtual", layout)
    file["linked"] = h5py.ExternalLink("part.h5", "v")


def imported(name, path, *flags, env=None):
    """The first value of each of the two, or None if it was refused."""
    return [
        None
        if cluster.tarn(
            "import", path, "--var", var, "--as", name + var, *flags, env=env
        ).returncode
        else values_of(cluster, name + var)[0]
        for var in ("virtual", "linked")
    ]


prefixes = dict.fromkeys(("HDF5_VDS_PREFIX", "HDF5_EXT_PREFIX"), os.path.abspath("run2"))
here, nodes = (imported(on, "run1/all.h5", "--on", on, env=prefixes) for on in ("here", "nodes"))
if here != [2, 2]:
    undecided(f"the control gave {here}")
verdict(set(nodes) <= {2, None}, f"the command imported {here}, and the nodes {nodes}")
