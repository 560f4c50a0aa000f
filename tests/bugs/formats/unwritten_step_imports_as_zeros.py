"""A time step that was never written to a NetCDF-4 file in no-fill mode is missing."""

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
