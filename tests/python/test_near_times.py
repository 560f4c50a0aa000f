"""Times that differ only by a float's rounding are not taken for different times."""

from typing import Any

import numpy as np
import pytest
import tarn
import xarray as xr
from conftest import new_name

MINUTES = 18262 * 1440 + np.arange(48) * 7 + 1


def saved(times: Any, units: str, calendar: str = "standard") -> xr.DataArray:
    axis = "time", times, {"units": units, "calendar": calendar}
    return tarn.save(xr.DataArray(np.ones(len(times)), [axis]), new_name())


@pytest.mark.parametrize(
    "minutes, origin, calendar", [(MINUTES, 1970, "standard"), (MINUTES + 10**9, 1, "noleap")]
)
def test_they_line_up_once_rounded(minutes: Any, origin: int, calendar: str) -> None:
    a = saved(minutes, f"minutes since {origin:04}-01-01", calendar)
    b = saved(minutes / 1440, f"days since {origin:04}-01-01", calendar)
    uses: list[Any] = [
        lambda: a - b,
        lambda: tarn.load(a) - b,
        lambda: a.reindex_like(b),
        lambda: xr.Dataset({"a": a, "b": b}).a,
    ]
    for use in uses:
        with pytest.raises(ValueError, match="dt.round") as refusal:
            use()
    assert a.reindex_like(b, method="nearest").count() == 48
    exec(str(refusal.value).partition("first: ")[2], {"a": b})
    for use in uses:
        assert use().count() == use().size == 48


@pytest.mark.parametrize("calendar", ["standard", "noleap"])
def test_days_in_float32_are_refused_also_once_saved_again(calendar: str) -> None:
    hours = 18262 * 24 + np.arange(48)
    a = saved(hours, "hours since 1970-01-01", calendar)
    b = saved(np.float32(hours / 24), "days since 1970-01-01", calendar)
    for rounded in b, b.chunk(), tarn.save(b * 2, new_name()):
        with pytest.raises(ValueError, match="float32"):
            a - rounded
    assert len(a - b.reindex_like(a, method="nearest")) == 48
    whole = saved(np.arange(18262, 18265, dtype="f4"), "days since 1970-01-01", calendar)
    assert len(a - whole) == 2 and len(b[1:] - b[:-1]) == 46


def test_times_that_are_really_others_are_left_to_xarray() -> None:
    for unit in "days", "microseconds":
        a, b = (saved(times, f"{unit} since 2000-01-01") for times in ([0, 2, 4], [1, 2, 3]))
        assert len(a - b) == 1
