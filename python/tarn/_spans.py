"""Whether times agree though one side gives them less finely, as a day does beside its noon."""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tarn import _native
from tarn._coordinates import MONTHS, Coordinate
from tarn._errors import Error
from tarn._mentions import Date, mention, say_something_of_dates
from tarn._written_dates import NO_MONTH, SOME_DAYS, SOME_MONTHS, Fields, readings_of

SECONDS, MONTHS_SINCE = "seconds since 2000-01-01", "months since 2000-01-01"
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
        return -1e300, np.inf  # It contradicts nothing.
    if date[1:2] == (NO_MONTH,) and len(date) == 3:
        return _span_of((date[0], 1, 1), calendar)[0] + (date[2] - 1) * DAY, DAY
    if date[1:2] == (SOME_DAYS,):
        return _span_of((date[0], NO_MONTH, date[2]), calendar)[0], date[3] * DAY
    if date[1:2] == (SOME_MONTHS,):
        months = [12.0 * (date[0] - 2000) + date[2] - 1 + k for k in (0, date[3])]
        start, end = _native.convert_times(months, MONTHS_SINCE, SECONDS, calendar)
        return start, end - start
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


def _readings(one: Coordinate, calendar: str, near: Sequence[int] = ()) -> list[Spans]:
    values = one.values.ravel()
    if one.meaning:
        is_dated = " since " in one.meaning["units"]
        return [_of_numbers(values, one.meaning["units"], calendar)] if is_dated else []
    if one.sort == "dates":
        return [_of_objects(values, calendar)]
    is_written = one.sort == "text" or values.dtype.kind in "iu"
    written = readings_of([str(item) for item in values.tolist()], near) if is_written else []
    return [_of_dates(dates, calendar) for dates in written]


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
    if any(date[1:2] in ((SOME_DAYS,), (SOME_MONTHS,)) for date in given.dates):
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


def _years_of(times: Spans, calendar: str) -> list[int]:
    starts = np.where(abs(times.starts) < 1e300, times.starts, 0)
    firsts = _span_of((2000,), calendar)[0], _span_of((2400,), calendar)[0]
    rough = (2000 + starts // ((firsts[1] - firsts[0]) / 400)).astype(int).tolist()
    spans = _of_dates([(year,) for year in rough], calendar)
    is_later, is_earlier = starts >= spans.starts + spans.lengths, starts < spans.starts
    return [int(year) for year in np.add(rough, is_later) - is_earlier]


def _dates_of(times: Spans, calendar: str) -> list[Date]:
    years = _years_of(times, calendar)
    months = {
        year: _of_dates([(year, month) for month in range(1, 13)], calendar).starts
        for year in set(years)
    }
    dates = []
    for year, start in zip(years, times.starts + times.rounding + 1e-3):
        firsts = months[year]
        month = max(int(np.sum(firsts <= start)), 1)
        day, of_year = np.nan_to_num((start - firsts[[month - 1, 0]]) // DAY + 1).tolist()
        dates.append(
            Date(year, month, int(day), int(of_year), int(np.nan_to_num(start) % DAY // 60))
        )
    return dates


def times_in(one: Coordinate) -> list[tuple[NDArray[Any], list[Date]]]:
    """Its seconds and dates, by each way to read them that leaves none missing."""
    calendar = _calendar_of(one) or "standard"
    try:
        known = [times for times in _readings(one, calendar) if np.all(abs(times.starts) < 1e300)]
        return [(times.starts, _dates_of(times, calendar)) for times in known]
    except Error:
        return []


def are_same_times(given: Coordinate, wanted: Coordinate) -> bool | None:
    """None if either says nothing of dates."""
    if not given.values.size or given.values.size != wanted.values.size:
        return None
    named = [name for name in map(_calendar_of, (wanted, given)) if name]
    calendar = named[0] if named else "standard"
    is_text = given.sort == "text"
    try:
        ours = _readings(wanted, calendar)
        theirs = _readings(
            given, calendar, _years_of(ours[0], calendar) if ours and is_text else ()
        )
        whole = wanted.whole
        is_axis = whole is not None and whole.ndim == 1
        axes = _readings(wanted._replace(values=np.asarray(whole)), calendar) if is_axis else []
    except Error:
        return None
    steps = abs(np.diff(axes[0].starts)) if axes and axes[0].starts.size > 1 else np.array([DAY])
    step_days = np.nan_to_num(steps, nan=np.inf).min(initial=366 * DAY) / DAY
    # A step of a year may be stamped anywhere in it, and yet stand for one season.
    are_seasons = bool(theirs) and all(date[1:2] == (SOME_MONTHS,) for date in theirs[0].dates)
    if ours and is_text and (not theirs or are_seasons and step_days >= 360):
        texts = [str(item) for item in given.values.flat]
        if not say_something_of_dates(texts):
            return None
        if any(mention(texts, _dates_of(one, calendar), step_days) for one in ours):
            return True
        if not theirs:
            return False
    if not theirs or not ours:
        return None
    if len(set(named)) > 1 and not set(named) <= REAL_CALENDARS:
        return False
    return any(
        _overlap(one, other)
        or any(_name_the_same_steps(one, other, axis, calendar) for axis in axes)
        for one in theirs
        for other in ours
    )
