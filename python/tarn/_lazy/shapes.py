"""NumPy's functions that move elements about."""

from collections.abc import Sequence
from typing import Any

import numpy as np

from tarn._lazy import views
from tarn._lazy.array import LazyArray, broadcast_to, implements, lazy, samples_of
from tarn._native import Expression


def axes_of(axis: Any, rank: int) -> list[int]:
    given = range(rank) if axis is None else np.atleast_1d(axis).tolist()
    axes = [one % rank for one in given if -rank <= one < rank]
    if len(set(axes)) != len(given):
        raise ValueError(f"the axes {axis} are repeated, or an array of {rank} axes lacks them")
    return axes


@implements(np.transpose)
def transpose(array: LazyArray, axes: Any = None) -> LazyArray:
    order = axes_of(axes, array.ndim)
    return array.viewed(*views.transposed(array.shape, order[::-1] if axes is None else order))


@implements(np.moveaxis)
def moveaxis(array: LazyArray, source: Any, destination: Any) -> LazyArray:
    marked = np.broadcast_to(False, range(array.ndim))
    return transpose(array, np.moveaxis(marked, source, destination).shape)


@implements(np.swapaxes)
def swapaxes(array: LazyArray, axis1: int, axis2: int) -> LazyArray:
    return transpose(array, np.broadcast_to(False, range(array.ndim)).swapaxes(axis1, axis2).shape)


@implements(np.reshape)
def reshape(array: LazyArray, shape: Any) -> LazyArray:
    view = array.viewed(*views.reshaped(array.shape, shape))
    strides = views.reshaped_strides(array.shape, array.expression.strides, view.shape)
    return view.copy() if strides is None else view.laid_out(strides)


@implements(np.ravel)
def ravel(array: LazyArray) -> LazyArray:
    is_dense = array.expression.strides == views.dense(array.shape, range(array.ndim))
    return reshape(array if is_dense else array.copy(), -1)


@implements(np.squeeze)
def squeeze(array: LazyArray, axis: Any = None) -> LazyArray:
    return reshape(array, np.squeeze(np.broadcast_to(False, array.shape), axis).shape)


@implements(np.expand_dims)
def expand_dims(array: LazyArray, axis: Any) -> LazyArray:
    return reshape(array, np.expand_dims(np.broadcast_to(False, array.shape), axis).shape)


@implements(np.take)
def take(array: Any, indices: Any, axis: int) -> LazyArray:
    taken = lazy(array)[(slice(None),) * (axis % array.ndim) + (indices,)]
    return taken.copied(range(taken.ndim))


@implements(np.lib.stride_tricks.sliding_window_view)
def sliding_window_view(array: LazyArray, window_shape: Any, axis: Any = None) -> LazyArray:
    lengths = np.atleast_1d(window_shape).tolist()
    return array.viewed(*views.windows(array.shape, lengths, axes_of(axis, array.ndim)))


@implements(np.concatenate)
def concatenate(arrays: Sequence[Any], axis: int = 0) -> LazyArray:
    parts = [lazy(array) for array in arrays]
    dtype = np.result_type(*{part.dtype for part in parts})
    expressions = [lazy(part.astype(dtype)).expression for part in parts]
    joined = Expression.join(expressions, *axes_of(axis, parts[0].ndim))
    return LazyArray(joined, dtype, any(part.of_objects for part in parts))


@implements(np.stack)
def stack(arrays: Sequence[Any], axis: int = 0) -> LazyArray:
    return concatenate([expand_dims(lazy(array), axis) for array in arrays], axis)


@implements(np.pad)
def pad(array: LazyArray, pad_width: Any, mode: str = "constant", **options: Any) -> LazyArray:
    if mode not in ("constant", "edge", "reflect", "symmetric", "wrap") or (
        options.pop("reflect_type", "even") != "even"
    ):
        raise TypeError(f"the cluster can't pad with values that it must compute, as {mode!r} does")
    widths = np.broadcast_to(pad_width, (array.ndim, 2))
    fills = np.broadcast_to(options.get("constant_values", 0), (array.ndim, 2))
    order = range(array.ndim)
    if (
        views.dense(array.shape, order[::-1])
        == array.expression.strides
        != views.dense(array.shape, order)
    ):
        order = order[::-1]  # NumPy keeps Fortran's order, and no other.
    for axis in np.flatnonzero(widths.any(axis=1)).tolist():
        if mode != "constant":
            indices: Any = np.arange(array.shape[axis])
            array = take(array, np.pad(indices, widths[axis], mode), axis)  # type: ignore
            continue
        before, after = (
            broadcast_to(fill, (*array.shape[:axis], width, *array.shape[axis + 1 :]))
            for fill, width in zip(fills[axis].astype(array.dtype), widths[axis].tolist())
        )
        array = concatenate([before, array, after], axis)
    return array.copied(order)


@implements(np.full_like)
def full_like(array: LazyArray, fill_value: Any, dtype: Any = None, shape: Any = None) -> LazyArray:
    value = np.full((), fill_value, array.dtype if dtype is None else dtype)
    return broadcast_to(value, array.shape if shape is None else shape)


implements(np.zeros_like)(lambda array, **options: full_like(array, 0, **options))
implements(np.ones_like)(lambda array, **options: full_like(array, 1, **options))
implements(np.copy)(LazyArray.__copy__)
implements(np.shape)(lambda array: array.shape)
implements(np.ndim)(lambda array: array.ndim)


@implements(np.result_type)
def result_type(*values: Any) -> np.dtype[Any]:
    arrays = [one for one in values if isinstance(one, LazyArray | np.ndarray)]
    others = [one for one in values if not isinstance(one, LazyArray | np.ndarray)]

    def type_of(*samples: Any) -> np.dtype[Any]:
        return np.result_type(*samples, *others)

    return type_of(*samples_of(type_of, *arrays))
