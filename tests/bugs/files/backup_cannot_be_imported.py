"""Tarn can't import its own NetCDF export of an array that has the name of one of its later dimensions, if a chunk is over 16 MiB.

Promise: export and import are the manual's way to back up and restore, and a chunk "may take 256 MiB" (program/files.md).
Happens: `depth(time, depth)` is exported with `--chunks`, and h5py finds the values whole. The import fails with "Index exceeds dimension
bound". So does that of anybody else's file of this kind.
Expected: the values, or an export that refuses.
How often: always.
Cause: probably netcdf-c 4.9.0, which enlarges its cache for such a chunk and then reopens the dimension's dataset in place of the variable's.
files/netcdf/reader.cpp already opens the right one through HDF5, for its extents.
"""

# Open bug: expected to fail.
from _files import Lab
from rig import verdict

lab = Lab()
for name in "control", "depth":
    lab.py(f'tarn.create("{name}", (2500, 2000), "f4", dims=("time", "depth"))[...] = 7')
    if (
        lab.tarn(
            "export", name, f"{name}.nc", "--chunks", "time=2500", "--compress", "1"
        ).returncode
        and name == "depth"
    ):
        verdict(True, "the export refused")
lab.ok("import", "control.nc", "--var", "control", "--as", "restored-control")
done = lab.tarn("import", "depth.nc", "--var", "depth", "--as", "restored")
verdict(
    done.returncode == 0 and lab.py('print(tarn.open("restored").min())') == "7.0",
    done.stderr or done.stdout,
)
