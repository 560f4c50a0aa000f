"""Values are refused for having "another coordinate", though their times are the array's own, if those are not in nanoseconds.

Promise: docs/program/python.md: a DataArray is lined up by its axes, and only "other values of an axis's coordinate raise
  ValueError". docs/program/xarray.md: it works with xarray 2026.9.
Happens: with xarray 2026.9 and pandas 3, whose dates are datetime64[us], `tarn.save(x, "a"); tarn.open("a")[...] = x + 1`
  raises ValueError. xarray 2023.1 turns all times into nanoseconds, so this case gives the same axes in an object of its own.
Expected: the write. In nanoseconds it is made (the control).
How often: always.
Cause: python/tarn/_alignment.py, check_coordinate, compares `tolist()`s, which are integers for nanoseconds and else datetimes.
"""

# Open bug: expected to fail.

from _script import check

check(
    """
days = np.arange("2000-01-01", "2000-01-04", dtype="datetime64[D]")
tarn.save(xr.DataArray(np.zeros(3), dims="time", coords={"time": days.astype("datetime64[ns]")}), "a")

class Labelled:
    dims = ("time",)
    def __init__(self, unit): self.coords = {"time": days.astype(f"datetime64[{unit}]")}
    def __array__(self, *_, **__): return np.ones(3)

tarn.open("a")[...] = Labelled("ns")
try:
    tarn.open("a")[...] = Labelled("us")
except ValueError as error:
    bug(f"the same days in microseconds: {error}")
right("the same days in microseconds were taken")
"""
)
