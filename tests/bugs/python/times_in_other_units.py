"""One year's array overwrites another's with no error, if their times are the same numbers in other units.

Promise: docs/program/python.md: a "DataArray or tarn.Array is lined up by its own" axes, and "other values of an axis's
  coordinate raise ValueError".
Happens: `a[...] = b` is accepted, where a's times are days since 1990 and b's are days since 2000.
Expected: ValueError, as for the same values given as a DataArray (the control).
How often: always.
Cause: python/tarn/_alignment.py, check_coordinate, compares a tarn.Array's plain numbers without their units and calendar.
"""

# Open bug: expected to fail.

from _script import check

check(
    """
for year in 1990, 2000:
    times = ("time", [0, 1, 2], {"units": f"days since {year}-01-01"})
    tarn.save(xr.DataArray(np.full(3, year), dims="time", coords={"time": times}), f"y{year}")
a = tarn.open("y1990")
with contextlib.suppress(ValueError):
    a[...] = tarn.open_dataarray("y2000")
assert a[0] == 1990
with contextlib.suppress(ValueError):
    a[...] = tarn.open("y2000")
right("refused") if a[0] == 1990 else bug("January 2000 overwrote January 1990")
"""
)
