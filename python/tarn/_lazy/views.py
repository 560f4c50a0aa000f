"""NumPy's ways to rearrange an array, each as a shape and a map for each of the array's axes."""

import math
from collections.abc import Iterator, Sequence
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from tarn import _native
from tarn._selection import BY_ARRAYS, Selection

Shape: TypeAlias = tuple[int, ...]
View: TypeAlias = tuple[Shape, list["_native.AxisMap"]]


def along(rank: int, *axes: int, step: int = 1, first: int = 0) -> "_native.AxisMap":
    """An index that moves with these of a view's axes."""
    return first, [step * (axis in axes) for axis in range(rank)], None


def listed(indices: NDArray[Any]) -> "_native.AxisMap":
    """An index that is given for each element of a view, or for a shape that broadcasts to it."""
    indices = indices[tuple(slice(None, None if stride else 1) for stride in indices.strides)]
    if indices.size == 0:
        return along(indices.ndim)
    table = np.ascontiguousarray(indices, np.int64).reshape(indices.shape)
    strides = [math.prod(table.shape[a + 1 :]) * (n > 1) for a, n in enumerate(table.shape)]
    if table.size == max(table.shape, default=1):
        steps = np.diff(table.ravel())
        if (steps == steps[:1]).all():  # Without a table, the cluster knows more about it.
            return int(table.flat[0]), [int(steps[0]) if one else 0 for one in strides], None
    return 0, strides, table


def broadcast(shape: Shape, wanted: Any) -> View:
    result = np.broadcast_to(np.broadcast_to(False, shape), wanted).shape
    rank, added = len(result), len(result) - len(shape)
    return result, [along(rank, added + a, step=int(n > 1)) for a, n in enumerate(shape)]


def transposed(shape: Shape, order: Sequence[int]) -> View:
    result = tuple(shape[axis] for axis in order)
    return result, [along(len(shape), order.index(axis)) for axis in range(len(shape))]


def indexed(shape: Shape, selection: Selection) -> View:
    result = selection.result_shape()
    rank = len(result)
    if math.prod(result) == 0:
        return result, [along(rank)] * len(shape)
    sources = selection.result_axes()
    maps = []
    for axis, (indices, part) in enumerate(zip(selection.axes, selection.local_by_axis())):
        if isinstance(part, np.ndarray):
            end = rank - sources[::-1].index(BY_ARRAYS)
            placed = (1,) * (end - part.ndim) + part.shape + (1,) * (rank - end)
            maps.append(listed(np.asarray(indices)[part].reshape(placed)))
        elif isinstance(part, slice):
            assert isinstance(indices, range)
            chosen = indices[part]
            maps.append(along(rank, sources.index(axis), step=chosen.step, first=chosen.start))
        else:
            maps.append(along(rank, first=indices[0]))
    return result, maps


def dense(shape: Shape, order: Sequence[int]) -> list[int]:
    """The strides of a new array whose axes lie in this order, from the outermost."""
    return [
        math.prod(shape[inner] for inner in order[order.index(axis) + 1 :]) * (extent > 1)
        for axis, extent in enumerate(shape)
    ]


def _matching_axes(shape: Shape, result: Shape) -> Iterator[tuple[list[int], list[int]]]:
    """Each turn gives the fewest axes of each shape that have as many elements."""
    old = [axis for axis, extent in enumerate(shape) if extent > 1]
    new = [axis for axis, extent in enumerate(result) if extent > 1]
    while old and 0 not in shape:
        merged, split = [old.pop(0)], [new.pop(0)]
        while (size := math.prod(shape[a] for a in merged)) != math.prod(result[a] for a in split):
            is_short = size < math.prod(result[a] for a in split)
            (merged if is_short else split).append((old if is_short else new).pop(0))
        yield merged, split


def reshaped_strides(shape: Shape, strides: Sequence[int], result: Shape) -> list[int] | None:
    """None if NumPy makes a copy, as the axes that it merges don't follow each other in memory."""
    kept = [0] * len(result)
    for merged, split in _matching_axes(shape, result):
        if any(strides[a] != strides[b] * shape[b] for a, b in zip(merged, merged[1:])):
            return None
        for axis in split:
            kept[axis] = strides[merged[-1]] * math.prod(result[axis + 1 : split[-1] + 1])
    return kept


def reshaped(shape: Shape, wanted: Any) -> View:
    result = np.broadcast_to(False, shape).reshape(wanted).shape
    maps = [along(len(result))] * len(shape)
    for merged, split in _matching_axes(shape, result):
        strides = [
            math.prod(result[a + 1 : split[-1] + 1]) * (a in split) for a in range(len(result))
        ]
        for axis in merged:
            divisor = math.prod(shape[axis + 1 : merged[-1] + 1])
            maps[axis] = 0, strides, (divisor, shape[axis]) if len(merged) > 1 else None
    return result, maps


def windows(shape: Shape, lengths: Sequence[int], axes: Sequence[int]) -> View:
    whole = np.broadcast_to(False, shape)
    slide: Any = np.lib.stride_tricks.sliding_window_view
    result = slide(whole, lengths, axes).shape
    return result, [
        along(len(result), a, *(len(shape) + k for k, b in enumerate(axes) if b % len(shape) == a))
        for a in range(len(shape))
    ]
