"""NumPy's running totals and differences."""

import functools
from typing import Any

import numpy as np

from tarn._lazy.array import LazyArray, implements, lazy
from tarn._lazy.shapes import axes_of, moveaxis

SEGMENT = 8


def running(function: Any, identity: int, array: Any, axis: int, dtype: Any) -> Any:
    """Each segment goes on from the total of those before it.

    The axis stays in its place, so that the totals are stored beside the array.
    """
    outer, length, inner = array.shape[:axis], array.shape[axis], array.shape[axis + 1 :]
    if length <= SEGMENT:
        is_earlier = np.tri(length, dtype=bool).reshape(length, length, *[1] * len(inner))
        terms = np.where(is_earlier, np.expand_dims(array, axis), identity)
        return function(terms, axis + 1, dtype)

    def padded(values: Any, widths: tuple[int, int], kept: int) -> Any:
        each = [widths if one == axis else (0, 0) for one in range(array.ndim)]
        return np.pad(values, each, constant_values=identity)[
            (slice(None),) * axis + (slice(kept),)
        ]

    count = -(-length // SEGMENT)
    segments = padded(array, (0, SEGMENT), count * SEGMENT).reshape(*outer, count, SEGMENT, *inner)
    totals = running(function, identity, function(segments, axis + 1, dtype), axis, dtype)
    before = np.expand_dims(padded(totals, (1, 0), count), axis + 1)
    within = running(function, identity, segments, axis + 1, dtype)
    result = (before * within if identity else before + within).astype(totals.dtype)
    return padded(result.reshape(*outer, count * SEGMENT, *inner), (0, 0), length)


def accumulate(
    function: Any, identity: int, skips_nan: bool, array: Any, axis: Any = None, dtype: Any = None
) -> LazyArray:
    if axis is None:
        array, axis = array.ravel(), 0
    if skips_nan:
        array = np.where(np.isnan(array), identity, array)
    return lazy(running(function, identity, array, axes_of(axis, array.ndim)[0], dtype))


implements(np.cumsum)(functools.partial(accumulate, np.sum, 0, False))
implements(np.nancumsum)(functools.partial(accumulate, np.sum, 0, True))
implements(np.cumprod)(functools.partial(accumulate, np.prod, 1, False))
implements(np.nancumprod)(functools.partial(accumulate, np.prod, 1, True))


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
