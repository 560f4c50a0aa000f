"""Between dates or durations, and the numbers with units in which an array stores them."""

import re
from collections.abc import Mapping
from typing import Any, NoReturn

import numpy as np
from numpy.typing import NDArray

from tarn import _native
from tarn._errors import Error

SINCE_1970 = "microseconds since 1970-01-01"
REAL_CALENDARS = "standard", "proleptic_gregorian"
UNITS = {
    "day": "D",
    "hour": "h",
    "minute": "m",
    "second": "s",
    "millisecond": "ms",
    "microsecond": "us",
    "nanosecond": "ns",
}


def calendar_in(attributes: Mapping[Any, Any]) -> str:
    calendar = str(attributes.get("calendar", "standard")).lower()
    return "standard" if calendar == "gregorian" else calendar


def with_plain_zone(units: str) -> str:
    """pandas reads "UTC+3" with the other sign, and a zone with no sign as the time of day. cftime
    ignores one whose hour has a single digit.
    """
    form = r"(.* since +-?\d+-\d+-\d+(?:[ T]+\d+:[\d:.]+)?)(?: *(?:utc|gmt)? *([+-])| +)(\d\d?):?(\d\d)? *"
    if not (parts := re.fullmatch(form, units, re.IGNORECASE)):
        return units
    if ":" not in parts[1] and not parts[2]:
        return units  # That is the time of day.
    start = parts[1] + ("" if ":" in parts[1] else " 00:00")
    return f"{start} {parts[2] or '+'}{parts[3]:0>2}:{parts[4] or '00'}"


def scale_in(attributes: Mapping[Any, Any]) -> tuple[Any, Any] | None:
    """The time that 0 stands for, and the length of a unit. None unless NumPy has them both, and
    the first is a whole microsecond.
    """
    units = str(attributes.get("units", ""))
    name, since, origin = units.partition(" since ")
    code: Any = UNITS.get(name.strip().lower().removesuffix("s"))
    calendar = calendar_in(attributes)
    if code is None or calendar not in REAL_CALENDARS or re.search(r"\.\d{6}0*[1-9]", origin):
        return None
    if not since:
        return np.timedelta64(0, "us"), np.timedelta64(1, code)
    try:
        (zero,) = _native.convert_times([0], units, SINCE_1970, calendar)
    except Error:
        return None
    return np.datetime64(round(zero), "us"), np.timedelta64(1, code)


def as_stored(
    times: NDArray[Any], attributes: Mapping[str, Any], name: str, dtype: np.dtype[Any]
) -> NDArray[Any]:
    """The numbers that stand for these times in the variable `name`, with NaN for NaT."""
    scale = scale_in(attributes)
    if scale is None or scale[0].dtype.kind != times.dtype.kind:
        raise TypeError(f"{name!r} takes numbers in its own units, and can't take {times.dtype}")
    zero, unit = scale
    is_missing = np.isnat(times)
    coarse = times.astype(zero.dtype)  # In nanoseconds, a distant origin would overflow.
    spans = np.where(is_missing, zero, coarse) - zero
    if unit < np.timedelta64(1, "us"):
        spans = np.where(is_missing, zero, times) - zero
    counts = spans // unit
    if not np.all((zero + counts * unit == times) | is_missing):
        fractions = (counts + (spans - counts * unit) / unit).astype(dtype)
        rest = (fractions.astype(float) - counts) * (unit / np.timedelta64(1, "ns"))
        wanted = (times - (zero + counts * unit)) / np.timedelta64(1, "ns")
        if not np.all((rest == wanted) | is_missing):
            raise ValueError(
                f"{name!r} holds {dtype} {attributes['units']}, which would round these times, as "
                f"they are not whole numbers of those. Round them, or give numbers"
            )
        counts = fractions.astype(float)
    if is_missing.any() and (abs(counts) > 2**53).any():
        raise ValueError(f"{name!r} can't hold a missing time beside times as fine as these")
    return np.where(is_missing, np.nan, counts) if is_missing.any() else np.asarray(counts)


def refuse_missing_dates(name: str) -> NoReturn:
    raise ValueError(
        f"{name!r} has missing dates. cftime has no value for those, and xarray would take them "
        f"for the origin. Open it with decode_times=False"
    )


def check_same_scale(given: Mapping[str, Any], own: Mapping[str, Any], name: str) -> None:
    """Refuses numbers that would be other times in the array `name` than they are."""
    meanings = [(str(one.get("units", "")), calendar_in(one)) for one in (given, own)]
    scales = scale_in(given), scale_in(own)
    are_times = all(scale or " since " in units for scale, (units, _) in zip(scales, meanings))
    if are_times and meanings[0] != meanings[1] and not (all(scales) and _are_same(*scales)):
        first, second = (f"{units} ({calendar})" for units, calendar in meanings)
        raise ValueError(
            f"the values have the units {first}, and {name!r} has {second}. Give them as xarray "
            f"decodes them. To store the numbers as they are, give np.asarray(values)"
        )


def _are_same(first: Any, second: Any) -> bool:
    return bool(first[0].dtype == second[0].dtype and first == second)
