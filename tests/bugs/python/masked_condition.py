"""A condition that is a masked array, as from netCDF4, picks the cells that it picks in xarray."""

from _script import check

check(
    """
import netCDF4
xr.Dataset({"depth": ("x", [10.0, np.nan, 500.0, np.nan])}).to_netcdf("depth.nc", encoding={"depth": {"_FillValue": 1e20}})
is_shelf = netCDF4.Dataset("depth.nc")["depth"][:] < 200
local = xr.DataArray([1.0, 100.0, 3.0, 100.0], dims="x")
remote = tarn.save(local, "tas")
assert float(remote.where(is_shelf.filled(False)).mean()) == float(local.where(is_shelf).mean()) == 1
try:
    got = float(remote.where(is_shelf).mean())
except REFUSALS:
    right("it is refused")
right("both give 1") if got == 1 else bug(f"the mean is {got}, and xarray's is 1")
"""
)
