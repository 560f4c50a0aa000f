"""A netCDF4 variable whose axes are in another order than a square array's is lined up by their names."""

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
