"""A frequency in Hz doesn't join one in rad s-1."""

from _small_files import DAYS, netcdf
from _joins import check_refusal


def write(name, day, units):
    return netcdf(
        f"{name}.nc", time=("time", [float(day)], DAYS), v=("time", [0.1], {"units": units})
    )


check_refusal(write, "Hz", "rad s-1", "Hz and rad s-1")
