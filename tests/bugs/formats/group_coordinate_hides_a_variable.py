"""`tarn import FILE --as PREFIX/` silently leaves out a variable that has the name of a coordinate in some group.

Promise: docs/program/files.md, "Loads all the data variables, and warns of any that it leaves out."
What happens: a station's file has the series pressure(time), and a group sonde whose profiles lie along a coordinate
of their own that is also called pressure. The import exits 0 with no warning, and the series is in no array.
Expected: the array PREFIX/pressure, as when the group's coordinate has another name.
How often: always (3 of 3).
Cause (read): data_variables in src/files/import.cpp puts labels into kept_with_others by their last names, and then
compares those with whole paths.
"""

# Open bug: expected to fail.

import netCDF4
from _small_files import DAYS, listed, netcdf, values_of
from rig import Cluster, undecided, verdict

cluster = Cluster()


def imported(axis):
    path = netcdf(f"{axis}.nc", time=("time", [0.0, 1.0], DAYS), pressure=("time", [1013.0, 990.0]))
    with netCDF4.Dataset(path, "a") as file:
        sonde = file.createGroup("sonde")
        sonde.createDimension(axis, 3)
        sonde.createVariable(axis, "f8", axis)[:] = [850, 700, 500]
        sonde.createVariable("temperature", "f8", axis)[:] = [280, 270, 250]
    done = cluster.tarn("import", path, "--as", f"by-{axis}/")
    name, arrays = f"by-{axis}/pressure", listed(cluster, f"by-{axis}/")
    is_kept = name in arrays and values_of(cluster, name) == [1013, 990]
    return is_kept, f"import exited {done.returncode}, warned {done.stderr!r}, and made {arrays}"


is_kept, saw = imported("level")
if not is_kept:
    undecided(f"the control failed: {saw}")
verdict(*imported("pressure"))
