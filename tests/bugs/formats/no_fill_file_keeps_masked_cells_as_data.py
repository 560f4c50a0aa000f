"""In a NetCDF-4 file that was written in no-fill mode, masked cells of packed or plain integers are imported as data.

Promise: docs/reference/files.md, "So does the default for packed integers of over 8 bits, such as -32767" (become NaN),
and the import "fails and names the option" for "NetCDF's default fill in other integers of over 8 bits".
What happens: netCDF4-python writes [281, masked, 283] packed as int16, with filling off, and reads it back masked.
Tarn's import exits 0 with no warning, and gives [281, -47.67, 283]. A count [1, masked, 3] gives [1, -2147483647, 3].
The same bytes in a file with filling on give NaN, and a request for --fill.
Expected: the same from both files.
How often: always (3 of 3).
Cause (read): NetcdfReader::find in src/files/netcdf/reader.cpp takes nc_inq_var_fill's no_fill to mean that the default
fill is data. It only says that cells were not filled beforehand. (Tarn's own exports need another mark.)
"""

# Open bug: expected to fail.

import math

import netCDF4
import numpy as np
from _small_files import is_refused, values_of
from rig import Cluster, undecided, verdict

cluster = Cluster()


def wrong_imports(name, is_filled):
    with netCDF4.Dataset(f"{name}.nc", "w") as file:
        if not is_filled:
            file.set_fill_off()
        file.createDimension("x", 3)
        tas = file.createVariable("tas", "i2", "x")
        tas.scale_factor, tas.add_offset = 0.01, 280.0
        tas[:] = np.ma.array([281, 282, 283], mask=[0, 1, 0])
        file.createVariable("count", "i4", "x")[:] = np.ma.array([1, 2, 3], mask=[0, 1, 0])
    wrong = {}
    for variable in "tas", "count":
        array = f"{name}/{variable}"
        done = cluster.tarn("import", f"{name}.nc", "--var", variable, "--as", array)
        if not is_refused(cluster, done, array) and not math.isnan(values_of(cluster, array)[1]):
            wrong[variable] = [round(one, 2) for one in values_of(cluster, array)]
    return wrong


if control := wrong_imports("filled", True):
    undecided(f"the control failed: {control}")
wrong = wrong_imports("unfilled", False)
verdict(not wrong, f"imports that exited 0 with the masked middle cell as data: {wrong}")
