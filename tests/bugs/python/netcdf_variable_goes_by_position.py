"""A netCDF4 variable whose axes are in another order than a square array's is stored transposed.

Promise: docs/program/python.md lines up values that name their axes, as a DataArray does.
Cause: python/tarn/_alignment.py, names_of, reads `dims` and not netCDF4's `dimensions`. A fix must not refuse a variable whose
dimensions merely have other names, which goes by position today.
"""

# Open bug: expected to fail.

from _script import check

check(
    """
import netCDF4
file = netCDF4.Dataset("a.nc", "w")
for dim in "xy":
    file.createDimension(dim, 2)
file.createVariable("v", "f8", ("x", "y"))[:] = [[1, 2], [3, 4]]
array = tarn.create("a", (2, 2), dims=("y", "x"))
array[...] = file["v"]
(right if array[0, 1] == 3 else bug)(f"y=0, x=1 holds {array[0, 1]} for 3")
"""
)
