"""A time step that was never written to a NetCDF-4 file in no-fill mode is imported as zeros, which count as data.

Promise: docs/program/files.md, "An import ... turns missing values into NaN". For the other ways in which a cell can
be unwritten (a default fill, or a variable that ends early), the import gives NaN or asks for --fill.
What happens: a model writes with filling off (nc_set_fill(NC_NOFILL), the usual speed-up), and skips the temperature
of its second step. The file holds no chunk for it. The import exits 0 with no warning, and that step is 0 K, also with
--fill missing. The mean of 280 and 282 becomes 187.3. Had the last step been skipped, it would be NaN.
Expected: NaN, or a refusal. The zeros are nowhere in the file.
How often: always (3 of 3).
Cause (read): HDF5 leaves the buffer alone for an absent chunk when the fill time is "never". NetcdfReader::read_written
(src/files/netcdf/reader.cpp) hands it Values::zeros, not the variable's fill value.
"""

# Open bug: expected to fail.

import math

import netCDF4
from _small_files import DAYS, is_refused, said, values_of
from rig import Cluster, undecided, verdict

cluster = Cluster()


def imported(name, is_filled):
    with netCDF4.Dataset(f"{name}.nc", "w") as file:
        if not is_filled:
            file.set_fill_off()
        file.createDimension("time", None)
        file.createDimension("x", 2)
        time = file.createVariable("time", "f8", "time")
        time.setncatts(DAYS)
        time[:] = [0, 1, 2]
        tas = file.createVariable("tas", "f4", ("time", "x"))
        tas[0], tas[2] = 280, 282
    return cluster.tarn("import", f"{name}.nc", "--var", "tas", "--as", name)


def is_right(values):
    return [None if math.isnan(one) else one for one in values] == [280, 280, None, None, 282, 282]


control = imported("filled", True)
if control.returncode or not is_right(values_of(cluster, "filled")):
    undecided(f"the control failed: {said(control)}")
done = imported("unfilled", False)
if done.returncode:
    verdict(is_refused(cluster, done, "unfilled"), said(done))
values = values_of(cluster, "unfilled")
verdict(is_right(values), f"import exited 0 ({said(done)}), with {values}")
