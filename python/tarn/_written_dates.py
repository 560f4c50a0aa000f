"""Reads dates that are written as text."""

import datetime
import re
from collections.abc import Sequence

Fields = tuple[int, ...]  # The year, month, day, hour, minute and second, as far as they are given.

YEAR = r"(1[6-9]\d\d|2[0-2]\d\d)"  # Four other digits are more likely an hour or an ID.
MONTH, DAY = r"(0[1-9]|1[0-2])", r"(0[1-9]|[12]\d|3[01])"
CLOCK = r"(\d\d?)(?::?(\d\d)(?::?(\d\d)(?:\.\d*)?)?)? ?(?:Z|UTC|\+00(?::?00)?)?"
# These need no calendar, so they also take February 30.
YEAR_FIRST = [
    re.compile(rf"(\d{{4}})[-/._](\d\d?)[-/._](\d\d?)(?:[ T_]+{CLOCK})?"),
    re.compile(r"(\d{4})[-/](0?[1-9]|1[0-2])"),
    re.compile(rf"{YEAR}(?:{MONTH}(?:{DAY}(?:[ T_]?{CLOCK})?)?)?"),
    re.compile(rf"{YEAR}(?:-?Q[1-4]|-[0-3]\d\d)"),  # A quarter, or a day, is only held to its year.
]


def fields_in(text: str, is_day_first: bool = False) -> Fields:
    """() if it is no date."""
    for form in YEAR_FIRST:
        if match := form.fullmatch(text.strip()):
            return tuple(int(field) for field in match.groups() if field)
    if text.strip().isdigit() or not re.search(YEAR, text):
        return ()
    try:
        from dateutil import parser

        # The fields that the text lacks are those that follow the default.
        defaults = datetime.datetime(2000, 1, 1), datetime.datetime(2004, 3, 3, 3, 3, 3)
        is_day_first = is_day_first and not re.match(r"\s*\d{4}", text)
        first, second = (parser.parse(text, default=one, dayfirst=is_day_first) for one in defaults)
    except (ImportError, OverflowError, ValueError):
        return ()
    pairs = list(zip(first.utctimetuple()[:6], second.utctimetuple()[:6]))
    known = next((k for k, (one, other) in enumerate(pairs) if one != other), 6)
    return tuple(one for one, _ in pairs[:known]) if known > 1 else ()


def readings_of(texts: Sequence[str]) -> list[list[Fields]]:
    """Each way to read them: "01/02/2000" has two. There is none unless most are dates."""
    readings = [[fields_in(text, is_day_first) for text in texts] for is_day_first in (False, True)]
    distinct = readings[: 1 if readings[0] == readings[1] else 2]
    return [reading for reading in distinct if 2 * reading.count(()) < len(reading)]
