"""After `days /= 30` on an array of integers, to_netcdf writes the values that it then has."""

from _script import check

check(
    """
days = tarn.save(xr.DataArray(np.int32([3, 12, 21]), dims="cell"), "frost_days")
(days / 30).to_netcdf("control.nc")
assert list(xr.load_dataarray("control.nc").values) == [0.1, 0.4, 0.7], "the control"
try:
    days /= 30
except TypeError:
    right("it is refused, as in xarray")
days.to_netcdf("share.nc")
written = xr.load_dataarray("share.nc").values
(right if list(written) == [0.1, 0.4, 0.7] else bug)(f"{days.values} was written as {written}")
"""
)
