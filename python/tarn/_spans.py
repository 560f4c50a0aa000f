"""Whether times agree though one side gives them less finely, as a day does beside its noon."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tarn import _native
from tarn._coordinates import ISO_DATE, MONTHS, Coordinate
from tarn._errors import Error

Fields = tuple[int, ...]  # The year, month, day, hour, minute and second, as far as they are given.

SECONDS = "seconds since 2000-01-01"
UNITS = "years", "months", "days", "hours", "minutes", "seconds"
REAL_CALENDARS = {"standard", "proleptic_gregorian"}
CALENDARS_NAMES = {"gregorian": "standard", "365_day": "noleap", "366_day": "all_leap"}
DAY = 86400


class Spans(NamedTuple):
    """In SECONDS. An instant has no length, and a date that the calendar lacks starts at NaN."""

    starts: NDArray[Any]
    lengths: NDArray[Any]
    dates: list[Fields]  # Empty if they were given as numbers.
    rounding: Any = 0


def _span_of(date: Fields, calendar: str) -> tuple[float, float]:
    if not date:
        return np.nan, 0
    origin = "{}-{}-{} {}:{}:{}".format(*date, *(1, 1, 1, 0, 0, 0)[len(date) :])
    try:
        units = f"{UNITS[len(date) - 1]} since {origin}"
        start, end = _native.convert_times([0, 1], units, SECONDS, calendar)
    except Error:
        return np.nan, 0
    return start, end - start


def _of_dates(dates: list[Fields], calendar: str) -> Spans:
    known = {date: _span_of(date, calendar) for date in set(dates)}
    starts, lengths = np.reshape([known[date] for date in dates], (-1, 2)).T
    return Spans(starts, lengths, dates)


def _of_objects(values: NDArray[Any], calendar: str) -> Spans:
    items = (values.astype("M8[us]") if values.dtype.kind == "M" else values).tolist()
    items = [
        item.replace(tzinfo=None) - item.utcoffset() if getattr(item, "tzinfo", None) else item
        for item in items
    ]
    if hasattr(items[0], "start_time"):  # Periods of pandas.
        first, after = (
            _of_objects(np.array([(item + k).start_time for item in items], "M8[us]"), calendar)
            for k in (0, 1)
        )
        return Spans(first.starts, after.starts - first.starts, [])
    names = "year", "month", "day", "hour", "minute", "second"
    dates = [
        tuple(getattr(item, name) for name in names if hasattr(item, name) and item == item)
        for item in items
    ]
    spans = _of_dates(dates, calendar)
    fractions = np.nan_to_num([getattr(item, "microsecond", 0) / 1e6 for item in items])
    return Spans(spans.starts + fractions, spans.lengths * (spans.lengths != 1), dates)


def _of_numbers(values: NDArray[Any], units: str, calendar: str) -> Spans:
    def seconds(numbers: NDArray[Any]) -> NDArray[Any]:
        return np.array(_native.convert_times(numbers.tolist(), units, SECONDS, calendar))

    if MONTHS.match(units):  # A fraction of one is somewhere within it.
        starts = seconds(np.floor(values))
        return Spans(starts, seconds(np.ceil(values)) - starts, [])
    starts = seconds(values)
    rounding = seconds(np.nextafter(values, np.inf)) - starts if values.dtype == "f4" else 0
    return Spans(starts, np.zeros_like(starts), [], rounding)


def _spans_of(one: Coordinate, calendar: str) -> Spans:
    values = one.values.ravel()
    if one.meaning:
        return _of_numbers(values, one.meaning["units"], calendar)
    if one.sort == "dates":
        return _of_objects(values, calendar)
    matches = [ISO_DATE.fullmatch(str(text)) for text in values]
    dates = [tuple(map(int, filter(None, match.groups()))) if match else () for match in matches]
    return _of_dates(dates, calendar)


def _calendar_of(one: Coordinate) -> str | None:
    """Text has none, and nor has a table, as pandas can hold no other than the real one."""
    if one.sort == "dates":
        name = getattr(one.values.flat[0], "calendar", None if one.is_of_table else "standard")
    else:
        name = one.meaning.get("calendar")
    return CALENDARS_NAMES.get(name, name) if name else None


def _overlap(first: Spans, second: Spans) -> bool:
    gaps = second.starts - first.starts
    error = 1e-3 + first.rounding + second.rounding
    longer = np.where(gaps > 0, first.lengths, second.lengths)
    return bool(np.all((abs(gaps) <= error) | (abs(gaps) < longer - error)))


def _name_the_same_steps(given: Spans, wanted: Spans, axis: Spans, calendar: str) -> bool:
    """Where an axis has one step a day, month or year, each library stamps that in its own way."""
    steps = abs(np.diff(axis.starts))
    if np.any(steps < DAY - 1):
        return False
    if np.all(given.starts % DAY == DAY / 2) and np.all(wanted.starts % DAY == 0):
        return bool(np.all(given.starts - wanted.starts == DAY / 2))
    if np.any(given.starts % DAY):
        return False
    if _overlap(given._replace(lengths=np.maximum(given.lengths, DAY)), wanted):
        return True
    if not given.dates or not steps.size or np.any(steps < 28 * DAY):
        return False
    for fields in (2,) if np.any(steps < 360 * DAY) else (2, 1):
        periods = _of_dates([date[:fields] for date in given.dates], calendar)
        theirs, ours = given.starts - periods.starts, wanted.starts - periods.starts
        is_label = (theirs == 0) | (theirs == periods.lengths - DAY)
        is_stamp = (ours < DAY) | (ours >= periods.lengths - DAY)
        is_stamp |= abs(ours - periods.lengths / 2) <= 2 * DAY
        if np.all(is_label & is_stamp) and _overlap(periods, wanted):
            return True
    return False


def are_same_times(given: Coordinate, wanted: Coordinate) -> bool:
    """Both hold dates, and equally many."""
    if not given.values.size:
        return True
    named = [name for name in map(_calendar_of, (wanted, given)) if name]
    if len(set(named)) > 1 and not set(named) <= REAL_CALENDARS:
        return False
    calendar = named[0] if named else "standard"
    try:
        theirs, ours = _spans_of(given, calendar), _spans_of(wanted, calendar)
        if _overlap(theirs, ours):
            return True
        if wanted.whole is None or wanted.whole.ndim != 1:
            return False
        axis = _spans_of(wanted._replace(values=wanted.whole), calendar)
    except Error:
        return False
    return _name_the_same_steps(theirs, ours, axis, calendar)
