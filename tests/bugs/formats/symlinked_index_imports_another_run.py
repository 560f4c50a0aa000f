"""A virtual dataset that is opened through a symbolic link is imported from another run's files than HDF5 reads."""

import os
import shutil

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


shutil.copy("run1/all.h5", "run2/copy.h5")
if imported("control", "run2/copy.h5") != [2, 2]:
    undecided("the control failed")
os.symlink("../run1/all.h5", "run2/all.h5")
with h5py.File("run2/all.h5") as file:
    wanted = [file["virtual"][0], file["linked"][0]]
got = imported("link", "run2/all.h5")
verdict(
    all(one in (own, None) for one, own in zip(got, wanted)),
    f"h5py reads {wanted}, and Tarn imported {got}",
)
