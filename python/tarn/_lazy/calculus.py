"""NumPy's running totals, sorts and differences."""

import functools
import math
from collections.abc import Callable
from typing import Any

import numpy as np

from tarn._lazy.array import LazyArray, implements, lazy, widened
from tarn._lazy.shapes import axes_of, moveaxis
from tarn._native import Fold

MOST_AXES = 4


def along(array: LazyArray, axis: Any, dtype: Any, work: Callable[[Any, int], Any]) -> LazyArray:
    """`work(expression, axis)` gives as many values, and takes only as many axes as an array has."""
    if axis is None:
        array, axis = array.reshape(-1), 0
    (axis,) = axes_of(axis, array.ndim)
    shape = array.shape
    if array.ndim > MOST_AXES:
        array = array.reshape(math.prod(shape[:axis]), shape[axis], math.prod(shape[axis + 1 :]))
        axis = 1
    return LazyArray(work(array.expression, axis), dtype).reshape(shape)


def sort(gives_positions: bool, array: Any, axis: Any = -1, kind: Any = None) -> LazyArray:
    """It is always stable."""
    dtype = np.int64 if gives_positions else array.dtype
    return along(array, axis, dtype, lambda keys, axis: keys.sorted(axis, gives_positions))


def accumulate(
    fold: Fold, skips_nan: bool, array: Any, axis: Any = None, dtype: Any = None
) -> LazyArray:
    array = lazy(array)
    if skips_nan:
        array = np.where(np.isnan(array), int(fold == Fold.prod), array)
    if dtype is None:
        dtype = widened(np.empty(0, array.dtype).sum().dtype)
    terms = array.astype(dtype, copy=False)
    exact = np.float64 if terms.dtype.kind == "f" else np.int64
    return along(terms, axis, exact, lambda terms, axis: terms.scan(axis, fold)).astype(
        dtype, False
    )


implements(np.sort)(functools.partial(sort, False))
implements(np.argsort)(functools.partial(sort, True))
implements(np.cumsum)(functools.partial(accumulate, Fold.sum, False))
implements(np.nancumsum)(functools.partial(accumulate, Fold.sum, True))
implements(np.cumprod)(functools.partial(accumulate, Fold.prod, False))
implements(np.nancumprod)(functools.partial(accumulate, Fold.prod, True))


@implements(np.gradient)
def gradient(array: Any, places: Any, *, axis: int, edge_order: int = 1) -> LazyArray:
    """The form that xarray's `differentiate` uses."""
    if edge_order != 1:
        raise TypeError("the cluster differentiates only with edge_order=1")
    f: Any = moveaxis(lazy(array).astype(float), axis, -1)
    places = np.asarray(places)
    steps = np.diff(places if places.dtype.kind == "f" else places.astype(float))
    if (steps == steps[0]).all():
        inner = (f[..., 2:] - f[..., :-2]) / (2 * steps[0])
    else:
        left, right = steps[:-1], steps[1:]
        inner = (
            -right / (left * (left + right)) * f[..., :-2]
            + (right - left) / (left * right) * f[..., 1:-1]
            + left / (right * (left + right)) * f[..., 2:]
        )
    first, last = (f[..., 1:2] - f[..., :1]) / steps[0], (f[..., -1:] - f[..., -2:-1]) / steps[-1]
    return moveaxis(lazy(np.concatenate([first, inner, last], -1)), -1, axis)
