"""Whether the labels that come with some values fit the array's, though they need not be equal."""

import re

import numpy as np

from tarn._coordinates import Coordinate, are_same
from tarn._errors import Error
from tarn._mentions import month_in
from tarn._numbering import counts, have_same_numbers
from tarn._spans import are_same_times

# A new time is often computed from the date that its values have, and so rounded.
ROUNDING = np.timedelta64(1, "ms")


def agree(given: Coordinate, wanted: Coordinate) -> bool:
    """True also where nothing says how the one's elements are written in the other's."""
    return _agree(given, wanted) is not False


def stand_for(given: Coordinate, wanted: Coordinate) -> bool:
    """Whether a table's labels are known to stand for the elements, or only number its rows."""
    if _are_intervals(given) and wanted.sort == "numbers" and not counts(wanted):
        return _hold(given, wanted)
    if given.sort == wanted.sort == "text":
        first, second = (
            np.char.lower(np.char.strip(x.values.astype(str))) for x in (given, wanted)
        )
        if np.array_equal(first, second):
            return True
    return counts(given) or bool(_agree(given, wanted)) or have_same_numbers(given, wanted)


def _agree(given: Coordinate, wanted: Coordinate) -> bool | None:
    is_same = _are_same(given, wanted) if _are_comparable(given, wanted) else None
    if is_same:
        return True
    if wanted.quantity == "date":
        is_same_time = are_same_times(given, wanted)
        is_same = is_same if is_same_time is None else is_same_time
    elif wanted.sort == "text" != given.sort and given.quantity == "date":
        axis = given.values if given.values.size > 1 else None
        is_same = are_same_times(wanted, given._replace(whole=axis))
    elif (
        given.sort == "text" and _numbers_months(wanted) and given.values.size == wanted.values.size
    ):
        months = [month_in(str(text)) for text in given.values.flat]
        is_same = months == wanted.values.ravel().tolist() if all(months) else None
    return True if given.is_of_table and _are_bands(given, wanted) else is_same


def is_nearly_same(given: Coordinate, wanted: Coordinate) -> bool:
    return _are_same(given, wanted) is not False


def is_reordered(given: Coordinate, wanted: Coordinate) -> bool:
    """Whether it has the array's elements in another order."""
    if given.values.size != wanted.values.size:
        return False
    try:
        first, second = (one._replace(values=np.sort(one.values)) for one in (given, wanted))
    except TypeError:  # Objects that have no order.
        return False
    if _are_intervals(given) and wanted.sort == "numbers":  # As from pandas.cut().
        return _hold(first, second) and not _hold(given, wanted)
    return agree(first, second) and not agree(given, wanted)


def is_only_ordered(given: Coordinate, wanted: Coordinate) -> bool:
    """Whether its labels may be anything, such as the years by which pandas has grouped."""
    is_count = given.sort == "numbers" and not given.meaning and given.quantity != "date"
    return (is_count and wanted.quantity == "date") or _are_intervals(given)


def _numbers_months(one: Coordinate) -> bool:
    whole = one.values if one.whole is None else one.whole
    is_named = one.sort == "numbers" and not one.meaning and "month" in str(one.dims).lower()
    return is_named and np.array_equal(np.sort(whole, None), np.arange(1, 13))


def _are_comparable(given: Coordinate, wanted: Coordinate) -> bool:
    is_time = given.sort == "dates" or given.values.dtype.kind == "m"
    return bool(wanted.meaning) if is_time else given.sort == wanted.sort


def _are_same(given: Coordinate, wanted: Coordinate) -> bool | None:
    try:
        return are_same(given, wanted, ROUNDING)
    except (Error, ImportError, OverflowError, ValueError):
        return None  # xarray is missing, or can't decode the times.


def _are_intervals(given: Coordinate) -> bool:
    """Of numbers, and not of dates."""
    first = given.values.flat[0] if given.values.size else None
    return hasattr(first, "closed_left") and np.isscalar(getattr(first, "left"))


def _hold(intervals: Coordinate, points: Coordinate) -> bool:
    pairs = zip(intervals.values.flat, points.values.flat)
    return all(one == one and one.left <= point <= one.right for one, point in pairs)


def _are_bands(given: Coordinate, wanted: Coordinate) -> bool:
    """Whether they are `x // width * width` of an axis of cells of that width.

    `x // width` alone could as well be other places.
    """
    whole = wanted.whole
    if whole is None or whole.ndim != 1 or whole.size < 2 or wanted.meaning:
        return False
    if not given.sort == wanted.sort == "numbers" or given.values.size != wanted.values.size:
        return False
    is_measure = whole.dtype.kind == "f" or "units" in wanted.attributes
    if not is_measure and not re.match("lat|lon", str(wanted.dims[0]), re.IGNORECASE):
        return False  # Such as the numbers of stations.
    steps = abs(np.diff(whole.astype(float)))
    width = steps.mean()
    if not width > 0 or not np.allclose(steps, width, rtol=1e-3, atol=0):
        return False
    bands, labels = np.floor(wanted.values.ravel() / width + 1e-3), given.values.ravel()
    return np.allclose(labels / width, bands, rtol=0, atol=1e-3)
