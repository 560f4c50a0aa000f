"""Arrays of the same times line up or are refused, though one has them as fractions of days."""

from _script import check

check(
    """
minutes = 18262 * 1440 + np.arange(48) * 7 + 1
first, second = (
    tarn.save(xr.DataArray(np.ones(48), [("time", times, {"units": f"{unit} since 1970-01-01"})]), unit)
    for unit, times in [("minutes", minutes), ("days", minutes / 1440)]
)
try:
    first - second
except ValueError as error:
    for array in first, second:
        exec(str(error).partition("first: ")[2], {"a": array})
(right if len(first - second) == 48 else bug)(f"the difference has {len(first - second)} of 48 times")
"""
)
