"""Cells that were never written in a virtual dataset's source are missing, or the import fails."""

import h5py
import numpy as np
from _small_files import is_refused, said, values_of
from rig import Cluster, undecided, verdict

cluster = Cluster()
with h5py.File("year.h5", "w") as file:
    file.create_dataset("tas", (4,), "f4", fillvalue=-999)[:2] = 280
layout = h5py.VirtualLayout((4,), "f4")
layout[...] = h5py.VirtualSource("year.h5", "tas", (4,))
with h5py.File("all.h5", "w", libver="v110") as file:
    file.create_virtual_dataset("tas", layout, fillvalue=np.nan)


def outcome(path, name, *options):
    done = cluster.tarn("import", path, "--var", "tas", "--as", name, *options)
    if done.returncode and not is_refused(cluster, done, name):
        undecided(said(done))
    return "refused" if done.returncode else str(values_of(cluster, name))


def both(path, name):
    return [outcome(path, name + "0"), outcome(path, name + "1", "--fill", "missing")]


RIGHT = {"refused", "[280.0, 280.0, nan, nan]"}
if not set(control := both("year.h5", "direct")) <= RIGHT:
    undecided(f"the control gave {control}")
seen = both("all.h5", "mapped")
verdict(
    set(seen) <= RIGHT, f"plainly and with --fill missing: {seen}. The source itself: {control}"
)
