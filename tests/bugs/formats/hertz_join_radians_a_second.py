"""A frequency in Hz is joined to one in rad s-1, so the second file's values are 6.28 times too large.

Promise: docs/reference/files.md, "The import fails ... if the files differ in: dimensions, units or calendar".
What happens: a wave model's peak frequency changes from Hz to rad s-1. The join exits 0 with no warning, and says Hz.
Expected: a refusal, as for steradians, and for fractions by mass and by volume, which UDUNITS also takes for 1.
How often: always (3 of 3).
Cause (read): are_of_one_kind in src/files/units.cpp tells solid angles apart, but not plane ones.
"""

# Open bug: expected to fail.

from _small_files import DAYS, netcdf
from _joins import check_refusal


def write(name, day, units):
    return netcdf(
        f"{name}.nc", time=("time", [float(day)], DAYS), v=("time", [0.1], {"units": units})
    )


check_refusal(write, "Hz", "rad s-1", "Hz and rad s-1")
