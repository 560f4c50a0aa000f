"""What a NumPy index selects."""

import math
import operator
from collections.abc import Callable, Hashable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from tarn._alignment import BY_POSITION

BY_ARRAYS = -1  # Stands for an axis of the shape to which an index's arrays broadcast.


def _parts_of(key: object) -> list[Any]:
    parts: list[Any] = []
    for part in key if isinstance(key, tuple) else (key,):
        if part is None or part is ... or isinstance(part, slice):
            parts.append(part)
            continue
        array = np.asarray(part)
        if array.dtype.kind in "iu" or (array.dtype == bool and array.ndim > 0):
            parts.append(array if array.ndim > 0 else operator.index(array))
        elif array.size == 0:
            parts.append(array.astype(np.int64))
        else:
            raise IndexError(
                f"an index is made of integers, slices, None, ... and arrays of integers or "
                f"booleans, not {part!r}"
            )
    return parts


def _is_mask(part: object) -> bool:
    return isinstance(part, np.ndarray) and part.dtype == bool


def _axes_taken(part: Any) -> int:
    return 0 if part is None or part is ... else int(part.ndim) if _is_mask(part) else 1


class Selection:
    """Splits an index in two: `a[key]` is `a[np.ix_(*axes)][local]`.

    The cluster reads `axes`, which ascend, and NumPy applies `local`. So the rules for the shape
    of a result are NumPy's own.
    """

    def __init__(
        self,
        key: object,
        shape: tuple[int, ...],
        dims: tuple[str, ...] = (),
        line_up: Callable[[Any, NDArray[Any], int], Any] = lambda given, mask, axis: mask,
    ) -> None:
        """`line_up` may reorder a mask. It is told how that was given, and its first axis."""
        self._array_shape = shape
        self._dims = dims
        self.axes: list[range | NDArray[np.int64]] = []
        self._local: list[Any] = []
        parts = _parts_of(key)
        self._spare = len(shape) - sum(map(_axes_taken, parts))
        if self._spare < 0:
            raise IndexError(f"too many indices for an array of {len(shape)} axes")
        if sum(part is ... for part in parts) > 1:
            raise IndexError("an index can have only one ellipsis")
        for given, part in zip(key if isinstance(key, tuple) else (key,), parts, strict=True):
            self._add(line_up(given, part, len(self.axes)) if _is_mask(part) else part)
        self.axes += [range(extent) for extent in shape[len(self.axes) :]]
        self.local = tuple(self._local)
        self._arrays = [part for part in self.local if isinstance(part, np.ndarray)]
        self.extents = [len(axis) for axis in self.axes]

    def _add(self, part: Any) -> None:
        rest = self._array_shape[len(self.axes) :]
        if part is None or part is ...:
            self._local.append(part)
            self.axes += [range(extent) for extent in rest[: self._spare if part is ... else 0]]
        elif isinstance(part, slice):
            indices = range(rest[0])[part]
            step = 1 if indices.step > 0 else -1
            self.axes.append(indices[::step])
            self._local.append(slice(None, None, step))
        elif isinstance(part, int):
            index = self._checked(part)
            self.axes.append(range(index, index + 1))
            self._local.append(0)
        elif _is_mask(part):
            if part.shape != rest[: part.ndim]:
                raise IndexError(f"a mask of shape {part.shape} does not fit the extents {rest}")
            for positions in part.nonzero():
                self._add(positions)
        else:
            for extreme in (part.min(), part.max()) if part.size else ():
                self._checked(int(extreme))
            unique, inverse = np.unique(
                part.astype(np.int64) % max(rest[0], 1), return_inverse=True
            )
            self.axes.append(unique)
            self._local.append(inverse.reshape(part.shape))

    def _checked(self, index: int) -> int:
        axis = len(self.axes)
        extent = self._array_shape[axis]
        if not -extent <= index < extent:
            raise IndexError(f"index {index} is out of bounds for axis {axis}, of extent {extent}")
        return index % extent

    @property
    def first(self) -> list[int]:
        return [int(axis[0]) for axis in self.axes]

    @property
    def is_empty(self) -> bool:
        return 0 in self.extents

    @property
    def has_arrays(self) -> bool:
        return any(isinstance(axis, np.ndarray) for axis in self.axes)

    @property
    def is_box(self) -> bool:
        """Whether `axes`, none of which may be empty, have no gaps."""
        return all(axis[-1] - axis[0] + 1 == len(axis) for axis in self.axes)

    @property
    def is_reversed(self) -> bool:
        return any(isinstance(part, slice) and part.step < 0 for part in self.local)

    @property
    def is_sparse(self) -> bool:
        """Whether the index names far fewer elements than every combination of `axes`."""
        points = math.prod(np.broadcast_shapes(*(array.shape for array in self._arrays)))
        combinations = math.prod(len(axis) for axis in self.axes if isinstance(axis, np.ndarray))
        return combinations > 8 * points

    def indices(self) -> list[NDArray[np.int64]]:
        return [
            np.arange(axis.start, axis.stop, axis.step) if isinstance(axis, range) else axis
            for axis in self.axes
        ]

    def places(self) -> NDArray[np.int64]:
        """The row-major position of each element of the result."""
        places = np.zeros((), np.int64)
        for along, extent in zip(np.ix_(*self.indices()), self._array_shape, strict=True):
            places = places * extent + np.broadcast_to(along, self.extents)[self.local]
        return np.array(places, order="C")

    @property
    def has_names(self) -> bool:
        """Whether no axis of the result is made from several of the array's, or the reverse."""
        return len(self._arrays) <= 1 and all(array.ndim <= 1 for array in self._arrays)

    def result_dims(self) -> list[Hashable]:
        """The array's name for each axis of the result, or for a new one its place, as `(0,)`."""
        if not self.has_names:
            raise ValueError(f"this index makes axes that have no names. {BY_POSITION}")
        names: dict[int | None, str] = dict(enumerate(self._dims))
        for name, axis in zip(self._dims, self.axes):
            if isinstance(axis, np.ndarray):
                names[BY_ARRAYS] = name
        return [names.get(axis, (place,)) for place, axis in enumerate(self.result_axes())]

    def local_by_axis(self) -> list[Any]:
        """The part of `local` that applies to each of `axes`."""
        parts: list[Any] = []
        for part in self.local:
            parts += [slice(None)] * self._spare if part is ... else [part] * (part is not None)
        return parts + [slice(None)] * (len(self.axes) - len(parts))

    def along(self, dim: Hashable) -> NDArray[np.int64]:
        """The indices along one of `result_dims()`, in the result's order."""
        axis = self._dims.index(dim)
        return np.asarray(self.indices()[axis][self.local_by_axis()[axis]])

    def result_axes(self) -> list[int | None]:
        """The array's axis for each of the result's, None for a new one, or BY_ARRAYS."""
        # NumPy's own rules place them: each is given a length that tells which it is.
        depth = max((array.ndim for array in self._arrays), default=0)
        empty = np.zeros((0,) * depth, int)
        probe = tuple(empty if isinstance(part, np.ndarray) else part for part in self.local)
        lengths = np.shape(np.broadcast_to(False, range(2, len(self.axes) + 2))[probe])
        return [{0: BY_ARRAYS, 1: None}.get(length, length - 2) for length in lengths]

    def result_shape(self) -> tuple[int, ...]:
        try:
            points = iter(np.broadcast_shapes(*(array.shape for array in self._arrays)))
        except ValueError as error:
            raise IndexError(f"the index's arrays do not fit together: {error}") from None
        return tuple(
            1 if axis is None else next(points) if axis == BY_ARRAYS else self.extents[axis]
            for axis in self.result_axes()
        )
