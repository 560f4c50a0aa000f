"""Masked cells of integers don't become data in a NetCDF-4 file that was written in no-fill mode."""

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
