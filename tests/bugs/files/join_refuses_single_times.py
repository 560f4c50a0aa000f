"""Files that each hold one map, with its time as a single-valued coordinate, join along a new first axis."""

from _field import check

check(
    """
whole = xr.Dataset(dict(v=(("time", "lat"), [[1.0, 2], [3, 4]])), dict(time=pd.date_range("2020-01-01", periods=2), lat=[10.0, 20]))
for day in 0, 1:
    whole.isel(time=day).to_netcdf(f"{day}.nc")
v = imported("1.nc", "0.nc")
expect("v", lambda: v.values, whole.v)
expect("time", lambda: v.time.values, whole.time)
right("they join")
"""
)
