"""Arrays of the same hours line up or are refused, though one has them as a float32 of days.

Cause: those are up to a minute off. See journal/bugs/float-days-do-not-line-up.md.
"""

from _script import check

check(
    """
hours = 18262 * 24 + np.arange(48)
first, second = (
    tarn.save(xr.DataArray(np.ones(48), [("time", times, {"units": f"{unit} since 1970-01-01"})]), unit)
    for unit, times in [("hours", hours), ("days", np.float32(hours / 24))]
)
try:
    count = len(first - second)
except ValueError as error:
    right(error)
(right if count == 48 else bug)(f"the difference has {count} of 48 times")
"""
)
