"""Whether labels of another sort than an axis's have its numbers, as `850 hPa` has 850."""

import contextlib
import datetime
import re
from typing import Any

import numpy as np
from numpy.typing import NDArray

from tarn._coordinates import Coordinate
from tarn._mentions import Date, month_in
from tarn._spans import DAY, times_in

NUMBER = re.compile(r"(?:(?<![^\W_])-)?\d+(?:\.\d+)?(?:e[-+]\d+)?")
SOUTH_OR_WEST = re.compile(r"\d[ °]*[SW]\b")
CLOCK = re.compile(r"(\d\d?):(\d\d)(?::00)?|(\d\d)([0-5]\d)")


def counts(one: Coordinate) -> bool:
    """Whether it is 0, 1, 2 and so on, as the rows of a table are by default."""
    whole = one.values if one.whole is None else one.whole
    is_plain = whole.dtype.kind in "iu" and "units" not in one.attributes
    return is_plain and np.array_equal(whole, np.arange(whole.size))


def _in_text(texts: list[str]) -> list[Any]:
    ways: list[Any] = []
    numbers = [NUMBER.findall(text) for text in texts]
    if all(len(found) == 1 for found in numbers):
        ways.append([float(found[0]) for found in numbers])
    elif not any(numbers) and all(months := [month_in(text) for text in texts]):
        ways.append(months)
    clocks = [match for text in texts if (match := CLOCK.fullmatch(text.strip()))]
    if len(clocks) == len(texts):
        ways.append([int(one[1] or one[3]) + int(one[2] or one[4]) / 60 for one in clocks])
    return ways


def _in_dates(dates: list[Date]) -> list[Any]:
    year, month, day, day_of_year, minute = np.transpose(dates)
    ways = [year, (month + 2) // 3, month, day, day_of_year, minute // 60, minute / 60]
    with contextlib.suppress(ValueError):  # Such as February 30.
        ways.append([datetime.date(*date[:3]).isocalendar().week for date in dates])
    return ways


def _numbers_in(one: Coordinate) -> list[NDArray[Any]]:
    """Each way to give its elements a number."""
    ways: list[Any] = [one.values] if one.sort == "numbers" else []
    if one.quantity == "date":
        ways += [way for _, dates in times_in(one) for way in _in_dates(dates)]
    elif one.sort == "text" or isinstance(next(one.values.flat, None), datetime.time):
        ways = _in_text([str(item) for item in one.values.flat])
    elif one.values.dtype.kind == "m":
        ways = [one.values / np.timedelta64(seconds, "s") for seconds in (DAY, 3600, 60, 1)]
    return [np.asarray(way, float).ravel() for way in ways]


def _is_north_or_east(one: Coordinate) -> bool:
    is_named = "units" not in one.attributes and re.match("lat|lon", str(one.dims[0]).lower())
    return bool(is_named) or one.quantity in ("n", "e")


def have_same_numbers(given: Coordinate, wanted: Coordinate) -> bool:
    """Two dates, or two texts, can share a number and yet differ."""
    if given.quantity == wanted.quantity == "date" or given.sort == wanted.sort == "text":
        return False
    if given.values.dtype.kind == "m" and wanted.quantity == "date":  # Times since some start.
        seconds = given.values.ravel() / np.timedelta64(1, "s")
        if any(np.ptp(times - seconds) < 1 for times, _ in times_in(wanted)):
            return True
    if counts(wanted) and (given.quantity == "date" or not _numbers_in(given)):
        return True  # The axis names nothing that they could contradict.
    theirs = _numbers_in(given)
    if given.sort == "text" and _is_north_or_east(wanted):
        are_negative = [bool(SOUTH_OR_WEST.search(str(text))) for text in given.values.flat]
        theirs = [np.where(are_negative, -abs(one), one) for one in theirs]
    for ours in _numbers_in(wanted):
        steps = np.diff(np.unique(ours[np.isfinite(ours)]))
        rounding = steps.min(initial=1) / 100
        if any(np.allclose(one, ours, rtol=0, atol=rounding, equal_nan=True) for one in theirs):
            return True
    return False
