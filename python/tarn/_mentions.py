"""Whether labels that can't be read as dates, such as files' names, mention the dates expected."""

import re
from collections.abc import Sequence
from typing import NamedTuple

from tarn._written_dates import YEAR

MONTHS = "january february march april may june july august september october november december"
NAMES = [f"{name[:3]}(?:{name[3:]})?" for name in MONTHS.split()]
NAMES[8] = "sep(?:t|tember)?"
SEASONS = {"winter": 0, "spring": 1, "summer": 2, "autumn": 3, "fall": 3}
WITH_A_YEAR = re.compile(rf"(?<!\d){YEAR}|^\d{{4}}{YEAR}$")
# The orders in which the fields may come, that tell apart steps of at least so many days.
FORMS = [
    (360, ["Y", "W"]),
    (27, ["Ym", "mY"]),
    (0.99, ["Ymd", "dmY", "mdY", "Yj"]),
    (0.99 / 24, ["YmdH", "dmYH", "mdYH", "YjH"]),
    (0, ["YmdHM", "dmYHM", "mdYHM", "YjHM"]),
]


class Date(NamedTuple):
    year: int
    month: int
    day: int
    day_of_year: int
    minute_of_day: int


def month_in(text: str) -> int | None:
    """From 1, if it has a month's name in English."""
    found = (re.search(f"(?<![a-z]){name}(?![a-z])", text, re.IGNORECASE) for name in NAMES)
    return next((month for month, match in enumerate(found, 1) if match), None)


def _number(value: int, width: int = 2) -> str:
    return rf"(?:{value:0{width}}|(?<!\d){value}(?!\d))"


def _mentions(text: str, date: Date, form: str) -> bool:
    fields = {
        "Y": f"{date.year:04}",
        "W": rf"{date.year - 1:04}[-/]{date.year % 100:02}(?!\d)",  # A winter, as in 2000/01.
        "m": f"(?:{_number(date.month)}|{NAMES[date.month - 1]})",
        "d": _number(date.day),
        "j": _number(date.day_of_year, 3),
        "H": _number(date.minute_of_day // 60),
        "M": _number(date.minute_of_day % 60),
    }
    pattern = r"\D{0,3}".join(fields[field] for field in form)
    end = r"(?!\d)" * form.endswith("j")  # Other fields may be followed by finer ones.
    return bool(re.search(rf"(?<!\d){pattern}{end}", text, re.IGNORECASE))


def say_something_of_dates(texts: Sequence[str]) -> bool:
    return (
        all(map(WITH_A_YEAR.search, texts))
        or all(map(month_in, texts))
        or all(text.strip().lower() in SEASONS for text in texts)
    )


def mention(texts: Sequence[str], dates: Sequence[Date], step_days: float) -> bool:
    """Those with a year must say enough to tell the steps apart, as the rest might contradict."""
    pairs = list(zip(texts, dates))
    if all(map(WITH_A_YEAR.search, texts)):
        forms = next(forms for least, forms in FORMS if step_days >= least)
        return any(all(_mentions(text, date, form) for text, date in pairs) for form in forms)
    if step_days >= 360:  # A year's step may be stamped with any month.
        return True
    if not all(map(month_in, texts)):
        lags = {(SEASONS[text.strip().lower()] - date.month // 3) % 4 for text, date in pairs}
        return lags in ({0}, {2})  # In the north or the south.
    are_days = step_days < 27 and all(re.search(r"\d", text) for text in texts)
    return all(
        month_in(text) == date.month
        and (not are_days or date.day in map(int, re.findall(r"\d\d?", text)))
        for text, date in pairs
    )
