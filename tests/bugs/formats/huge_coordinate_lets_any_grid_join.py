"""Files of different regions are joined as one grid if their 2-D latitudes mark some cell with an undeclared 1e20.

Promise: docs/reference/files.md, "The import fails ... if the files differ in ... a coordinate, by more than its last bits".
What happens: two regions' files have lat(y, x) near 10 and near 40 degrees, with 1e20 in a cell that the model left
out, and no _FillValue. The join exits 0 with no warning, and the second region's values are put 30 degrees south.
Expected: a refusal, as without that cell.
How often: always (3 of 3).
Cause (read): differ_only_by_rounding in src/files/agreement.cpp allows each element 2^-22 of the largest one, which
here is 2e13 degrees. Only a coordinate of one axis is also held to a part of its spacing.
"""

# Open bug: expected to fail.

import numpy as np
from _small_files import DAYS, netcdf
from _joins import check_refusal


def write(name, day, south):
    return netcdf(
        f"{name}.nc",
        time=("time", [float(day)], DAYS),
        lat=("y x", np.float32([[south, south], [south + 1, 1e20]]), {"units": "degrees_north"}),
        v=("time y x", np.ones((1, 2, 2)), {"coordinates": "lat"}),
    )


check_refusal(write, 10.5, 40.5, "grids at 10 and at 40 degrees north")
