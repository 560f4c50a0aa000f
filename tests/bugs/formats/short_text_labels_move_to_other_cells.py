"""A coordinate of strings that ends before its unlimited dimension does is imported with its labels on the wrong cells.

Promise: docs/program/files.md, an import "keeps the coordinates and attributes".
What happens: level(station, time) has three times, and its coordinate sensor(station, time), of NetCDF-4 strings, has
been written for two. The import exits 0 with no warning. Station A's third reading gets station B's first label, and
B's labels move up by one. The same file with numbers for the labels is right.
Expected: [[A0, A1, ""], [B0, B1, ""]].
How often: always (3 of 3).
Cause (read): netcdf-c misplaces values in a read past a variable's end. NetcdfReader::read (src/files/netcdf/reader.cpp)
avoids that with written_extents, but read_lines does not for NC_STRING.
"""

# Open bug: expected to fail.

import netCDF4
import numpy as np
from _small_files import evaluated, said
from rig import Cluster, undecided, verdict

cluster = Cluster()


def imported(name, times):
    with netCDF4.Dataset(f"{name}.nc", "w") as file:
        file.createDimension("station", 2)
        file.createDimension("time", None)
        sensor = file.createVariable("sensor", str, ("station", "time"))
        for station, time in np.ndindex(2, times):
            sensor[station, time] = f"{'AB'[station]}{time}"
        level = file.createVariable("level", "f4", ("station", "time"))
        level.coordinates = "sensor"
        level[:, :3] = np.ones((2, 3))
    done = cluster.tarn("import", f"{name}.nc", "--var", "level", "--as", name)
    return (
        said(done)
        if done.returncode
        else evaluated(cluster, f"tarn.open_dataset({name!r}).sensor.values.tolist()")
    )


if (control := imported("whole", 3)) != [["A0", "A1", "A2"], ["B0", "B1", "B2"]]:
    undecided(f"the control failed: {control}")
labels = imported("short", 2)
verdict(
    labels == [["A0", "A1", ""], ["B0", "B1", ""]], f"the labels of stations A and B are {labels}"
)
