"""Whether two coordinates stand for the same places or times."""

import re
from collections.abc import Hashable, Mapping
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tarn import _native
from tarn._stored_times import with_plain_zone

MONTHS = re.compile(r"^\s*(month|year)s?\s", re.IGNORECASE)
TIME_UNITS = re.compile(r"\ssince\s|^(day|hour|minute|(milli|micro|nano)?second)s$", re.IGNORECASE)
DIRECTIONS = re.compile(r"^degrees?_?(n|e)(orth|ast)?$", re.IGNORECASE)
# Dates in any other form can be read in several ways, or taken for IDs.
ISO_DATE = re.compile(
    r"(\d{4})-(0[1-9]|1[0-2])-(0[1-9]|[12]\d|3[01])"
    r"(?:[ T](\d\d):(\d\d)(?::(\d\d)(?:\.0+)?)?(?:Z|\+00:00)?)? *"
)
EXACTLY = np.timedelta64(0, "s")


class Coordinate(NamedTuple):
    dims: tuple[Hashable, ...]
    values: NDArray[Any]
    attributes: Mapping[str, Any]
    whole: NDArray[Any] | None = None  # All an array's values, of which these may be a part.
    is_of_table: bool = False

    @property
    def meaning(self) -> dict[str, str]:
        """What says which times its numbers are, if they are times."""
        units = str(self.attributes.get("units", ""))
        if self.values.dtype.kind not in "iuf" or not TIME_UNITS.search(units):
            return {}
        calendar = str(self.attributes.get("calendar", "standard")).lower()
        return {"units": units, "calendar": "standard" if calendar == "gregorian" else calendar}

    @property
    def sort(self) -> str:
        """Its elements are "text", "dates", "numbers" or "other", as durations are."""
        first = self.values.flat[0] if self.values.size else None
        if self.values.dtype.kind == "U" or isinstance(first, str):
            return "text"
        if self.values.dtype.kind == "M" or hasattr(first, "year"):
            return "dates"
        return "numbers" if self.values.dtype.kind in "biuf" else "other"

    @property
    def quantity(self) -> str:
        """By the CF conventions, whether it holds dates, latitudes or longitudes."""
        units = str(self.attributes.get("units", ""))
        are_written = self.sort == "text" and all(
            map(ISO_DATE.fullmatch, map(str, self.values.flat))
        )
        if self.sort == "dates" or " since " in units or are_written:
            return "date"
        return match[1].lower() if (match := DIRECTIONS.match(units)) else ""

    def decoded(self) -> NDArray[Any]:
        if not self.meaning:
            return self.values.ravel()
        import xarray as xr

        values, meaning = self.values.ravel(), self.meaning
        if MONTHS.match(meaning["units"]):  # xarray can't decode them.
            days = {**meaning, "units": "days since 2000-01-01"}
            units = meaning["units"], days["units"], meaning["calendar"]
            values, meaning = np.array(_native.convert_times(values.tolist(), *units)), days
        elif " since " not in meaning["units"]:
            del meaning["calendar"]
        meaning["units"] = with_plain_zone(meaning["units"])
        numbers = xr.Dataset({"times": ("times", values, meaning)})
        return xr.decode_cf(numbers, decode_timedelta=True)["times"].values


def _comparable(values: NDArray[Any]) -> tuple[set[str], NDArray[Any]]:
    """Dates become NumPy's, whichever class they are of. Calendars other than the real one are
    named, and count from their own year 2000.
    """
    calendars = set()

    def converted(item: Any) -> Any:
        if not hasattr(item, "isoformat"):
            return item
        calendar = getattr(item, "calendar", "proleptic_gregorian")
        if calendar in ("standard", "gregorian", "julian"):
            item = item.change_calendar("proleptic_gregorian")
        elif calendar != "proleptic_gregorian":
            calendars.add(calendar)
            start = item.replace(year=2000, month=1, day=1, hour=0, minute=0, second=0)
            return np.datetime64("2000") + np.timedelta64(item - start.replace(microsecond=0))
        elif getattr(item, "tzinfo", None):
            item = item.replace(tzinfo=None) - item.utcoffset()
        return np.datetime64(item.isoformat())

    plain = np.array([converted(item) for item in values]) if values.dtype == object else values
    return calendars, plain


def are_same(given: Coordinate, wanted: Coordinate, within: np.timedelta64 = EXACTLY) -> bool:
    """Times that have to be decoded may differ by `within`."""
    first, second = given.values.ravel(), wanted.values.ravel()
    if first.size != second.size:
        return False
    if given.sort == wanted.sort == "text":  # Files pad their names.
        if not all(isinstance(one, str | bytes) for one in (*first, *second)):
            return False  # A label is missing.
        return [one.rstrip() for one in first.tolist()] == [one.rstrip() for one in second.tolist()]
    if first.size and hasattr(first[0], "start_time") and wanted.meaning:  # Periods of pandas.
        dates = zip(first, wanted.decoded())
        return all(type(period)(str(date), freq=period.freq) == period for period, date in dates)
    # Plain numbers that have no units of their own are taken to be in the other's.
    has_other_units = given.meaning and wanted.meaning and given.meaning != wanted.meaning
    if has_other_units or first.dtype.kind in "mMO":
        calendars, first = _comparable(given.decoded())
        others, second = _comparable(wanted.decoded())
        if calendars != others or first.shape != second.shape:  # As for tuples.
            return False
    kinds = {first.dtype.kind, second.dtype.kind}
    if kinds <= set("iuf"):
        return _are_same_numbers(first, second, given.attributes.get("scale_factor", 0))
    if kinds.isdisjoint("mM"):
        return bool(first.tolist() == second.tolist())
    if len(kinds) > 1:
        return first.size == 0
    return bool(np.all((abs(first - second) <= within) | np.isnat(first) & np.isnat(second)))


def _are_same_numbers(first: NDArray[Any], second: NDArray[Any], scale_factor: Any) -> bool:
    """Libraries differ in which cells they take for missing, and in how they round packed ones."""
    known = ~(np.isnan(first) | np.isnan(second))
    only_first, only_second = (not np.isnan(one[~known]).all() for one in (first, second))
    if (only_first and only_second) or ((only_first or only_second) and not known.any()):
        return False  # The stricter library misses every cell that the other does, but not all.
    first, second = first[known], second[known]
    if first.dtype.kind == second.dtype.kind == "f":
        narrower = min(first.dtype, second.dtype)
        first, second = first.astype(narrower), second.astype(narrower)
        return bool(np.all(np.isclose(first, second, rtol=0, atol=np.abs(scale_factor) / 4)))
    return bool(first.tolist() == second.tolist())
