"""Dates and durations on the cluster.

A LazyArray of either computes a float64 of whole microseconds, which for dates are since 1970, with
NaN for NaT. So no two differ in their units or origin, and their arithmetic is that of numbers. What
that can't give is left to NumPy, for as many values as may be read without being asked for.
"""

import datetime
from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

# Their operands are all in one unit.
ALIKE = (
    "add subtract remainder negative positive absolute maximum minimum fmax fmin isnat isnan "
    "isfinite equal not_equal less less_equal greater greater_equal"
).split()
SCALING = "multiply", "divide", "true_divide"
# NumPy's functions that only pick, move or add up elements, whatever those stand for.
FUNCTIONS = (
    "broadcast_to transpose moveaxis swapaxes reshape ravel squeeze expand_dims take concatenate "
    "sliding_window_view stack pad full_like zeros_like copy shape ndim result_type where isin "
    "min max amin amax nanmin nanmax argmin argmax sum"
).split()


class TooFine(ValueError):
    """Some times would be rounded on the cluster."""


def are_times(value: Any) -> bool:
    if isinstance(value, datetime.date | datetime.timedelta):
        return True
    return getattr(getattr(value, "dtype", None), "kind", "") in ("m", "M")


def are_on_cluster(value: Any) -> bool:
    """Whether it is a LazyArray of times, or a list that has one."""
    if isinstance(value, list | tuple):
        return any(map(are_on_cluster, value))
    return _is_lazy(value) and are_times(value)


def _is_lazy(value: Any) -> bool:
    return hasattr(type(value), "standing_for")


def microseconds_of(times: NDArray[Any]) -> NDArray[Any]:
    whole = times.astype(f"{times.dtype.kind}8[us]")
    counts = np.where(np.isnat(times), np.nan, whole.astype(float))
    if not np.all((from_microseconds(counts, times.dtype) == times) | np.isnat(times)):
        raise TooFine('the cluster holds times to the microsecond. Use .dt.round("us") first')
    return counts


def from_microseconds(counts: NDArray[Any], dtype: np.dtype[Any]) -> NDArray[Any]:
    is_missing = np.isnan(counts)
    known = np.where(is_missing, 0, counts)
    is_fine = _nanoseconds_in(dtype) == 1
    if (abs(known) >= 2.0**63 / (1000 if is_fine else 1)).any():
        raise OverflowError(f"a time is beyond the range of {dtype}")
    times = known.astype(np.int64).astype(f"{dtype.kind}8[us]")
    return np.where(is_missing, np.array("NaT", dtype), times.astype(dtype))


def _nanoseconds_in(dtype: np.dtype[Any]) -> int | None:
    """In one of its units. None for months, years and whatever else is no whole number of them."""
    unit, count = np.datetime_data(dtype)
    if unit not in ("W", "D", "h", "m", "s", "ms", "us", "ns"):
        return None
    return int(np.array(count, f"m8[{unit}]").astype("m8[ns]").astype(np.int64))


def in_python(function: Callable[..., Any], *arguments: Any, **options: Any) -> Any:
    def read(value: Any) -> Any:
        if isinstance(value, list | tuple):
            return type(value)(map(read, value))
        return np.asarray(value) if _is_lazy(value) else value

    def work() -> Any:
        given, named = read((arguments, list(options.values())))
        return function(*given, **dict(zip(options, named)))

    from tarn._lazy.tracing import traced  # The rest of this module travels with tasks.

    return traced(work)


def converted(array: Any, dtype: np.dtype[Any]) -> Any:
    """`array.astype(dtype)`, where either type is of times."""
    is_from_times, is_to_times = are_times(array), dtype.kind in "mM"
    unit = _nanoseconds_in(dtype if is_to_times else array.dtype)
    if unit is None or dtype.kind not in "mMf" or (unit < 1000 and not is_from_times):
        return np.asarray(array).astype(dtype)
    if not is_from_times:
        counts = np.trunc(array.astype(float))
        counts = np.where(np.isfinite(counts), counts, np.nan)
        return (counts * (unit / 1000)).standing_for(dtype)
    counts = array.standing_for(float)
    if not is_to_times:
        counts = counts * 1000 / unit if unit < 1000 else counts / (unit / 1000)
        return np.where(np.isnan(counts), -(2.0**63), np.rint(counts)).astype(dtype)
    if not np.can_cast(array.dtype, dtype) and unit >= 1000:
        counts = counts - counts % (unit / 1000)
    return counts.standing_for(dtype)


def in_unit_of(dtype: np.dtype[Any], array: Any) -> Any:
    """A program that has asked for microseconds still needs no finer results."""
    if dtype == array.dtype:
        return array
    result = converted(array, dtype)
    result.scales_in_microseconds = _nanoseconds_in(array.dtype) == 1000
    return result.as_array()


def _as_numpys(value: Any) -> Any:
    if isinstance(value, datetime.date | datetime.timedelta):
        kind: Any = np.timedelta64 if isinstance(value, datetime.timedelta) else np.datetime64
        value = value.to_numpy() if hasattr(value, "to_numpy") else kind(value)
    return value if _is_lazy(value) else np.asanyarray(value)


def operate(ufunc: Any, *given: Any) -> Any:
    """A ufunc whose operands are partly times, and partly on the cluster."""
    inputs = [_as_numpys(one) for one in given]
    name = ufunc.__name__
    numbers = [one for one in inputs if one.dtype.kind in "biuf"]
    if name in ALIKE and any(_is_lazy(one) or one.any() for one in numbers):
        raise TypeError(
            f"numpy.{name} was given times, and a number that has no unit. Give such a value as "
            f'np.timedelta64(10, "D") or np.datetime64("2020-03-01"). To compute with the stored '
            f"numbers, open the array with decode_timedelta=False, or decode_times=False for dates"
        )
    is_odd = any(one.dtype.kind not in "mMbiuf" or np.ma.isMaskedArray(one) for one in inputs)
    if is_odd or name not in (*ALIKE, *SCALING):
        return in_python(ufunc, *inputs)
    dtype = ufunc(*(np.empty(0, one.dtype) for one in inputs)).dtype
    if dtype.kind in "mM" and _nanoseconds_in(dtype) is None:
        return in_python(ufunc, *inputs)
    try:
        counts = [_counts_of(one) for one in _with_units(inputs)]
    except TooFine:
        return in_python(ufunc, *inputs)
    is_whole_multiple = name == "multiply" and numbers[0].dtype.kind != "f"
    if name in SCALING and dtype.kind == "m" and not is_whole_multiple:
        if _nanoseconds_in(dtype) == 1:
            if not any(getattr(one, "scales_in_microseconds", False) for one in inputs):
                return in_python(ufunc, *inputs)
            coarser = [one.astype("m8[us]") if are_times(one) else one for one in inputs]
            return in_unit_of(dtype, operate(ufunc, *coarser))
        # NumPy scales the count of the duration's own units, and drops any fraction.
        own = [np.where(np.isnan(n), np.nan, one.astype(float)) for n, one in zip(counts, inputs)]
        return converted(ufunc(*own), dtype)
    return (np.isnan if name == "isnat" else ufunc)(*counts).standing_for(dtype)


def _with_units(inputs: list[Any]) -> list[Any]:
    """As in NumPy, a duration that has no unit takes the other operand's."""
    units = [np.datetime_data(one.dtype) for one in inputs if are_times(one)]
    unit, count = next((one for one in units if one[0] != "generic"), ("us", 1))
    return [one.astype(f"m8[{count}{unit}]") if one.dtype == "m8" else one for one in inputs]


def _counts_of(value: Any) -> Any:
    if not are_times(value):
        return value
    return value.standing_for(float) if _is_lazy(value) else microseconds_of(value)
