"""Reads dates that are written as text."""

import datetime
import re
from collections.abc import Sequence
from typing import Any

Fields = tuple[int, ...]  # The year, month, day, hour, minute and second, as far as they are given.
NO_MONTH = 0  # The day is then that of the year.
# In the month's place. There follow the first such unit of the year, from 1, and how many there are.
SOME_DAYS, SOME_MONTHS = -1, -2

YEAR = r"(1[6-9]\d\d|2[0-2]\d\d)"  # Four other digits are more likely an hour or an ID.
MONTH, DAY = r"(0[1-9]|1[0-2])", r"(0[1-9]|[12]\d|3[01])"
CLOCK = r"(\d\d?)(?::?(\d\d)(?::?(\d\d)(?:\.\d*)?)?)? ?(?:Z|UTC|\+00(?::?00)?)?"
# These need no calendar, so they also take February 30.
YEAR_FIRST = [
    re.compile(rf"(\d{{4}})[-/._](\d\d?)[-/._](\d\d?)(?:[ T_]+{CLOCK}|-\d{{5}})?"),
    re.compile(r"(\d{4})[-/](0?[1-9]|1[0-2])"),
    re.compile(rf"{YEAR}(?:{MONTH}(?:{DAY}(?:[ T_]?{CLOCK})?)?)?"),
    re.compile(rf"{YEAR}{MONTH}{DAY}\.\d*"),
    re.compile(rf"{YEAR}-?Q[1-4]"),
]
DAY_OF_YEAR = re.compile(rf"{YEAR}-?([0-3]\d\d)")
HOUR_FIRST = re.compile(r"(\d\d)(?::(\d\d))?Z(\d\d?[a-z]{3}\d{4})", re.IGNORECASE)  # Of GrADS.
SHORT_YEAR = re.compile(r"\d\d?([-/. ])(\d\d?|[a-z]{3})\1\d\d\b", re.IGNORECASE)
TWO_YEARS = re.compile(rf"{YEAR}[-/](\d\d)")
LONE_YEAR = re.compile(rf"(?<!\d){YEAR}(?!\d)")
ISO_WEEK = re.compile(rf"{YEAR}-?W\d\d")
DAYS_BETWEEN = re.compile(r"(\d{4}-\d\d-\d\d)/(\d{4}-\d\d-\d\d)")  # A weekly period of pandas.
# What a label may have beside its year.
WEEK = re.compile(r"w(?:eek|k)? ?(\d\d?)", re.IGNORECASE)
QUARTER = re.compile("q([1-4])", re.IGNORECASE)
INITIALS = "jfmamjjasond"


def fields_in(text: str, first: str = "month", near: int | None = None) -> Fields:
    """() if it is no date. `first` is what it begins with, if that is in doubt. A year of two
    digits is read only if there is one that it is `near`.
    """
    text = text.strip()
    for form in YEAR_FIRST:
        if match := form.fullmatch(text):
            return tuple(int(field) for field in match.groups() if field)
    if match := DAYS_BETWEEN.fullmatch(text):
        return _days_between(*match.groups())
    if match := DAY_OF_YEAR.fullmatch(text):
        return int(match[1]), NO_MONTH, int(match[2])
    if match := HOUR_FIRST.fullmatch(text):
        text = f"{match[3]} {match[1]}:{match[2] or '00'}"
    if near is not None and SHORT_YEAR.match(text):
        date = _parsed(text, dayfirst=first == "day", yearfirst=first == "year")
        return date and (date[0] + 100 * round((near - date[0]) / 100), *date[1:])
    if text.isdigit() or not re.search(YEAR, text):
        return ()
    return _parsed(text, dayfirst=first == "day" and not re.match(r"\d{4}", text))


def _days_between(*ends: str) -> Fields:
    try:
        first, last = map(datetime.date.fromisoformat, ends)
    except ValueError:
        return ()
    return first.year, SOME_DAYS, first.timetuple().tm_yday, (last - first).days + 1


def _parsed(text: str, **order: Any) -> Fields:
    try:
        from dateutil import parser

        # The fields that the text lacks are those that follow the default.
        defaults = datetime.datetime(2000, 1, 1), datetime.datetime(2004, 3, 3, 3, 3, 3)
        first, second = (parser.parse(text, default=one, **order) for one in defaults)
        pairs = list(zip(first.utctimetuple()[:6], second.utctimetuple()[:6]))
    except (ImportError, OverflowError, ValueError):
        return ()
    known = next((k for k, (one, other) in enumerate(pairs) if one != other), 6)
    return tuple(one for one, _ in pairs[:known]) if known > 1 else ()


def _periods_in(text: str) -> list[Fields]:
    """A week, a quarter or a season such as DJF, by each of three ways to date a season.

    A week that is not written as in ISO 8601 has only the days on which all ways to count agree.
    """
    if not (match := LONE_YEAR.search(text)):
        return []
    year, rest = int(match[1]), LONE_YEAR.sub("", text, 1).strip(" -_/.,").lower()
    if week := WEEK.fullmatch(rest):
        weekday = datetime.date(year, 1, 1).weekday()
        firsts = (3 - weekday) % 7 - 2, -weekday % 7 + 1, (6 - weekday) % 7 + 1  # %V, %W and %U.
        ways = firsts[:1] if ISO_WEEK.fullmatch(text.strip()) else firsts
        days = min(ways) + 7 - max(ways)
        return [(year, SOME_DAYS, max(ways) + 7 * (int(week[1]) - 1), days)] * 3 if days > 0 else []
    if quarter := QUARTER.fullmatch(rest):
        return [(year, SOME_MONTHS, 3 * int(quarter[1]) - 2, 3)] * 3
    if len(rest) < 3 or not (first := (2 * INITIALS).find(rest) + 1):
        return []
    has_two_years = first + len(rest) > 13  # Either may name it.
    return [(year - k * has_two_years, SOME_MONTHS, first, len(rest)) for k in (0, 1, 1)]


def readings_of(texts: Sequence[str], near: Sequence[int] = ()) -> list[list[Fields]]:
    """Each way to read them: "01/02/2000" has two. There is none unless most are dates. Seasons that
    have no year are of the years that they are `near`.
    """
    dated = [
        f"{text} {near[k]:04}" if near and text.strip().isalpha() else text
        for k, text in enumerate(texts)
    ]
    if all(periods := [_periods_in(text) for text in dated]):
        return [list(reading) for reading in zip(*periods)]
    pairs = [TWO_YEARS.fullmatch(text.strip()) for text in texts]
    winters = [int(one[1]) for one in pairs if one and (int(one[1]) + 1) % 100 == int(one[2])]
    if len(winters) == len(texts) > 1:  # As in 2000-01, 2001-02.
        return [[(year + later,) for year in winters] for later in (0, 1)]
    years = [near[k] if near else None for k in range(len(texts))]
    has_short_years = any(SHORT_YEAR.match(text.strip()) for text in texts)
    readings: list[list[Fields]] = []
    for first in ("month", "day", "year")[: 2 + has_short_years]:
        reading = [fields_in(text, first, year) for text, year in zip(texts, years)]
        if reading not in readings and 2 * reading.count(()) < len(reading):
            readings.append(reading)
    return readings
