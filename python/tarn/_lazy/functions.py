"""NumPy's functions of each element that are not ufuncs."""

import math
from collections.abc import Sequence
from typing import Any

import numpy as np

from tarn._lazy import times
from tarn._lazy.array import (
    MOST_IMPLICIT_BYTES,
    NUMPY,
    LazyArray,
    apply,
    implements,
    lazy,
    samples_of,
    still_fitting,
)


@implements(np.where)
def where(condition: Any, x: Any, y: Any) -> Any:
    dtype = np.result_type(*samples_of(np.result_type, x, y))
    if dtype.kind not in "biuf" and not times.are_on_cluster([x, y]):  # As idxmax() picks.
        return np.where(*map(np.asarray, (condition, x, y)))
    if np.ma.isMaskedArray(condition):  # NumPy goes by what lies under the mask.
        condition = np.ma.getdata(condition)
    x, y = still_fitting(dtype, x), still_fitting(dtype, y)
    return apply("where", dtype, condition, lazy(x).astype(dtype), lazy(y).astype(dtype))


@implements(np.clip)
def clip(array: Any, min: Any = None, max: Any = None) -> Any:
    limits: list[tuple[Any, Any]] = [(min, np.maximum), (max, np.minimum)]
    for bound, limited in limits:
        if bound is None:
            continue
        result = limited(array, bound)
        may_be_ignored = NUMPY < "1.25.0" and np.ndim(bound) == 0 and result.dtype.kind == "f"
        array = where(np.isnan(bound), array, result) if may_be_ignored else result
    return array


@implements(np.around, np.round)
def around(array: Any, decimals: int = 0, out: None = None) -> Any:
    if out is not None:
        raise TypeError("a result on the cluster can't go into an array. Write a = a.round()")
    if array.dtype == bool:  # NumPy gives floats, which add up as numbers.
        array = array.astype(float)
    if decimals >= 0:
        return (
            np.rint(array * 10.0**decimals) / 10.0**decimals
            if array.dtype.kind == "f"
            else array
        )
    rounded = np.rint(array / 10.0**-decimals) * 10.0**-decimals
    return rounded if array.dtype.kind == "f" else rounded.astype(array.dtype)


@implements(np.nan_to_num)
def nan_to_num(array: Any, *, nan: float = 0, posinf: Any = None, neginf: Any = None) -> Any:
    if array.dtype.kind != "f":
        return array
    special = np.array([np.nan, np.inf, -np.inf], array.dtype)
    nan, posinf, neginf = np.nan_to_num(special, nan=nan, posinf=posinf, neginf=neginf)
    return where(
        np.isinf(array), where(array > 0, posinf, neginf), where(array == array, array, nan)
    )


@implements(np.isin)
def isin(array: Any, test_elements: Any) -> Any:
    array = lazy(array)
    tests = lazy(test_elements).ravel()
    # NumPy compares with a few elements one by one, and version 1 then rounds each that fits.
    if NUMPY < "2.0.0" and array.dtype.type is np.float32 and tests.size < 10 * array.size**0.145:
        rounded = tests.astype(np.float32)
        tests = where(np.isinf(rounded), tests, rounded)
    return np.any(array[..., None] == tests, axis=-1)


@implements(np.isclose)
def isclose(a: Any, b: Any, rtol: float = 1e-5, atol: float = 1e-8, equal_nan: bool = False) -> Any:
    a, b = (lazy(one).astype(float) for one in (a, b))
    close = (abs(a - b) <= atol + rtol * abs(b)) & np.isfinite(b) | (a == b)
    return close | np.isnan(a) & np.isnan(b) if equal_nan else close


@implements(np.unravel_index)
def unravel_index(indices: Any, shape: Sequence[int]) -> tuple[Any, ...]:
    """The form that xarray's `argmin` and `argmax` use, whose indices are within the shape."""
    return tuple(indices // math.prod(shape[a + 1 :]) % extent for a, extent in enumerate(shape))


@implements(np.flatnonzero)
def flatnonzero(array: LazyArray) -> LazyArray:
    """The result's shape depends on the values, so they are counted now."""
    mask = array.astype(bool)
    return LazyArray(mask.expression.selection(int(mask.sum())), np.int64)


@implements(np.nonzero)
def nonzero(array: LazyArray) -> Any:
    if array.size <= MOST_IMPLICIT_BYTES:
        return np.nonzero(np.asarray(array.astype(bool)))
    return np.unravel_index(np.asarray(flatnonzero(array)), array.shape)
