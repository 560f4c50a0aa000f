"""Files of different regions don't join, even if their 2-D latitudes mark some cell with an undeclared 1e20."""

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
