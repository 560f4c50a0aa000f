"""The part of a virtual dataset whose source file is gone doesn't become data."""

import math
import os

import h5py
from _small_files import is_refused, said, values_of
from rig import Cluster, undecided, verdict

cluster = Cluster()
layout = h5py.VirtualLayout((2, 2), "f4")
for k in range(2):
    with h5py.File(f"year{k}.nc", "w") as file:
        file.create_dataset("tas", data=[280 + k] * 2, dtype="f4")
    layout[k] = h5py.VirtualSource(f"year{k}.nc", "tas", (2,))
with h5py.File("all.nc", "w", libver="v110") as file:
    file.create_virtual_dataset("tas", layout)
control = cluster.tarn("import", "all.nc", "--var", "tas", "--as", "whole")
if "virtual" not in control.stderr and (
    control.returncode or values_of(cluster, "whole") != [280, 280, 281, 281]
):
    undecided(f"the control failed: {said(control)}")
os.rename("year1.nc", "archived.nc")
done = cluster.tarn("import", "all.nc", "--var", "tas", "--as", "part")
if done.returncode:
    verdict(is_refused(cluster, done, "part"), said(done))
values = values_of(cluster, "part")
verdict(all(map(math.isnan, values[2:])), f"import exited 0 ({said(done)}), with {values}")
