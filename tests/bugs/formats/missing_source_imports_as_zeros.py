"""An import in the command itself takes zeros for the part of a virtual dataset whose source file is gone.

Promise: docs/program/files.md, "An imported array ... appears whole or not at all", and "turns missing values into NaN".
What happens: all.nc maps two yearly files, and one has been moved away. The import exits 0 with no warning, and that
year is 0 K. The same happens with every file in place if there are more sources than descriptors (1,500 sources
under `ulimit -n 1024` gave a mean of 189 for 280s), and with a dataset in external storage whose raw file is truncated.
Expected: an error and no array, or NaN.
How often: always (3 of 3).
Cause (read): HDF5 gives the fill value for what it can't open. NetcdfReader (src/files/netcdf/reader.cpp) never asks
whether a variable's storage is virtual or external. Keeping such files from the nodes would not cure this.
"""

# Open bug: expected to fail.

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
