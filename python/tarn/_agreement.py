"""Whether the labels that come with some values name the array's elements."""

import numpy as np

from tarn._coordinates import Coordinate, are_same
from tarn._errors import Error
from tarn._spans import are_same_times

# A new time is often computed from the date that its values have, and so rounded.
ROUNDING = np.timedelta64(1, "ms")


def agree(given: Coordinate, wanted: Coordinate) -> bool:
    """Whether they are its own values, its dates, or periods or intervals that hold those."""
    if given.values.size != wanted.values.size:
        return False
    if _are_intervals(given):
        pairs = zip(given.values.flat, wanted.values.flat)
        return wanted.sort == "numbers" and all(one == one and at in one for one, at in pairs)
    if given.is_of_table and given.values.dtype.kind == "f" and np.isnan(given.values).any():
        return False
    if _are_comparable(given, wanted) and is_nearly_same(given, wanted):
        return True
    return given.quantity == wanted.quantity == "date" and are_same_times(given, wanted)


def is_nearly_same(given: Coordinate, wanted: Coordinate) -> bool:
    try:
        return are_same(given, wanted, ROUNDING)
    except (Error, ImportError, OverflowError, ValueError):
        return False  # xarray is missing, or can't decode the times.


def is_reordered(given: Coordinate, wanted: Coordinate) -> bool:
    """Whether it has the array's elements in another order."""
    try:
        first, second = (one._replace(values=np.sort(one.values)) for one in (given, wanted))
    except TypeError:  # Objects that have no order.
        return False
    return agree(first, second) and not agree(given, wanted)


def _are_comparable(given: Coordinate, wanted: Coordinate) -> bool:
    is_time = given.sort == "dates" or given.values.dtype.kind == "m"
    return bool(wanted.meaning) if is_time else given.sort == wanted.sort


def _are_intervals(given: Coordinate) -> bool:
    """Of numbers, and not of dates."""
    first = given.values.flat[0] if given.values.size else None
    return hasattr(first, "closed_left") and np.isscalar(getattr(first, "left"))
