"""xarray's variables of dates or durations, on their way from an array and to one."""

from collections.abc import Mapping
from typing import Any, NoReturn

import numpy as np
import xarray as xr

from tarn._lazy import LazyArray, lazy
from tarn._stored_times import SINCE_1970, refuse_missing_dates, scale_in

MICROSECOND = np.timedelta64(1, "us")
MOST_CHECKED_HERE = 1 << 20


def _microseconds_in(attributes: Mapping[Any, Any]) -> tuple[int, int] | None:
    """Those of the origin, and of one unit. None unless the cluster can hold all such times."""
    scale = scale_in(attributes)
    if scale is None or scale[1] < MICROSECOND:
        return None
    return int(scale[0].astype(np.int64)), int(scale[1] // MICROSECOND)


def _are_finer(stored: Any, unit: int) -> Any:
    """Whether floats are further from a whole microsecond than a nanosecond and their rounding."""
    counts = abs(stored.astype(float))
    fraction = (counts - np.floor(counts)) * unit
    allowed = counts * (unit * float(np.finfo(stored.dtype).eps)) + 0.0005
    return abs(fraction - np.rint(fraction)) > allowed


def keep_on_cluster(variable: xr.Variable, stored: LazyArray, name: str) -> None:
    """Has the cluster compute the times that xarray would decode from `stored`.

    Fractions of a microsecond and cftime's dates stay xarray's own, and it reads them when they are used.
    """
    variable.attrs.pop("dtype", None)  # Older versions don't know this mark of a duration.
    if variable.dtype == object and stored.dtype.kind == "f" and np.isnan(stored).any():
        refuse_missing_dates(name)
    scale = _microseconds_in(variable.encoding)
    if scale is None or variable.dtype == object:
        return
    zero, unit = scale
    counts = stored.astype(float)
    if stored.dtype.kind == "f":
        with np.errstate(invalid="ignore"):
            if _are_finer(stored if stored.size > MOST_CHECKED_HERE else stored.read(), unit).any():
                return
        # Any that is written later fails the computation, as no integer can be made from NaN.
        counts = counts + np.where(_are_finer(stored, unit), np.nan, 0).astype(int)
    whole = np.floor(counts)
    # The origin moves first, so that a distant one costs no digits.
    times = (whole + zero // unit) * unit + zero % unit
    if stored.dtype.kind == "f":
        times = times + np.rint((counts - whole) * unit)
    values = lazy(times).standing_for(variable.dtype)
    known = variable.encoding
    values.stored_in = {key: known[key] for key in ("units", "calendar") if key in known}
    variable.data = values


def holds_times(variable: xr.Variable) -> bool:
    if variable.dtype == object and variable.size:
        return hasattr(variable.values.flat[0], "calendar")
    return variable.dtype.kind in "mM"


def encoded_on_cluster(variable: xr.Variable) -> xr.Variable:
    """Numbers for any times. A selection keeps its array's units, and others are microseconds."""
    if not holds_times(variable):
        return variable
    dates = {"units": SINCE_1970, "calendar": "proleptic_gregorian"}
    usual = dates if variable.dtype.kind == "M" else {"units": "microseconds"}
    meaning = variable.data.stored_in or usual
    zero, unit = _microseconds_in(meaning) or (0, 1)
    counts = (variable.data.standing_for(float) - zero % unit) / unit - zero // unit
    return xr.Variable(variable.dims, counts, {**variable.attrs, **meaning, **_mark(variable)})


def checked(variable: xr.Variable, encoded: xr.Variable, name: str) -> xr.Variable:
    """xarray's numbers for the times in `variable`, with NaN for those that are missing."""
    is_missing = variable.isnull().values
    counts = np.where(is_missing, np.nan, encoded.values) if is_missing.any() else encoded.values
    if (abs(counts) >= 2**53).any():
        _refuse_rounding(name)
    attributes = {key: one for key, one in encoded.attrs.items() if key != "_FillValue"}
    return xr.Variable(variable.dims, counts, {**attributes, **_mark(variable)})


def check_exact(times: Mapping[Any, xr.Variable], encoded: Mapping[Any, xr.Variable]) -> None:
    """Older versions of xarray encode durations, and dates beside a missing one, through floats."""
    names = [name for name, variable in times.items() if variable.dtype.kind in "mM"]
    if large := [name for name in names if (abs(encoded[name].values) >= 2**53).any()]:
        numbers = xr.Dataset({name: encoded[name] for name in names})
        decoded: Any = xr.decode_cf(numbers, decode_timedelta=True).variables
        for name in large:
            if not decoded[name].equals(times[name]):
                _refuse_rounding(name)


def _refuse_rounding(name: str) -> NoReturn:
    raise ValueError(
        f"the times for {name!r} span over 2^53 of their units, and would be rounded. Make them "
        f'coarser first, as with .dt.round("ms")'
    )


def _mark(variable: xr.Variable) -> dict[str, str]:
    """Without it, newer versions of xarray leave durations as numbers."""
    return {"dtype": variable.dtype.name} if variable.dtype.kind == "m" else {}
