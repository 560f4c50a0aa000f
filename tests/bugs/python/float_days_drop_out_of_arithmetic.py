"""Arrays of the same times line up, though one has them as fractions of days.

Cause: xarray decodes those to nanoseconds. See journal/bugs/float-days-do-not-line-up.md.
"""

# Open bug: expected to fail.

from _script import check

check(
    """
minutes = 18262 * 1440 + np.arange(48) * 7 + 1
first, second = (
    tarn.save(xr.DataArray(np.ones(48), [("time", times, {"units": f"{unit} since 1970-01-01"})]), unit)
    for unit, times in [("minutes", minutes), ("days", minutes / 1440)]
)
(right if len(first - second) == 48 else bug)(f"the difference has {len(first - second)} of 48 times")
"""
)
