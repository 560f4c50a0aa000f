"""The tasks that read and write boxes of the cluster's arrays."""

import copy
import itertools
import math
import operator
import uuid
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Any, NoReturn

import dask.array
import numpy as np

from tarn import _native
from tarn._graphs.interpreter import bundles
from tarn._graphs.interpreter.channel import Box
from tarn._lazy import LazyArray, times
from tarn._lazy.array import stored_type
from tarn._lent_copies import check_lent_copies
from tarn._transactions import as_chunk, open_computation

PREFIX = "tarn-read-"
CHUNK_BYTES = 32 << 20

Shape = tuple[int, ...]
Chunks = tuple[Shape, ...]


class Placement:
    """Where values lie that are a box of an array. Its first axis may stand for several of theirs."""

    def __init__(self, shape: Shape, stored: tuple[Any, list[int], list[int]]) -> None:
        self.array, self._first, extents = stored
        self._shape = shape
        self._own = [axis for axis, extent in enumerate(shape) if extent != 1]
        self._stored = [axis for axis, extent in enumerate(extents) if extent != 1]
        self._stacked = len(self._own) - len(self._stored)
        rest = [shape[axis] for axis in self._own[self._stacked + 1 :]]
        self.is_possible = rest == [extents[axis] for axis in self._stored[1:]]

    @staticmethod
    def of(values: LazyArray) -> "Placement | None":
        stored = values.expression.stored_box()
        placement = stored and Placement(values.shape, stored)
        return placement if placement and placement.is_possible else None

    def boxes(self, first: Shape, extents: Shape) -> list[Box]:
        """Together and in this order, they hold that part of the values."""
        if not math.prod(extents):
            return []
        start, count = list(self._first), [1] * len(self._first)
        for stored, own in zip(self._stored, self._own[self._stacked :]):
            start[stored] += first[own]
            count[stored] = extents[own]
        outer = self._own[: self._stacked]
        strides = [
            math.prod(self._shape[axis + 1 : self._own[self._stacked] + 1]) for axis in outer
        ]
        boxes: list[Box] = []
        for at in itertools.product(*(range(first[a], first[a] + extents[a]) for a in outer)):
            moved = list(start)
            if at:
                moved[self._stored[0]] += sum(map(operator.mul, at, strides))
            boxes.append((moved, count))
        return boxes


def slices_of(first: Shape, extents: Shape) -> tuple[Any, ...]:
    return *(slice(start, start + count) for start, count in zip(first, extents)), ...


@dataclass(frozen=True, eq=False)
class Read:
    """A task's function, which gives a box of some values."""

    source: LazyArray
    first: Shape
    extents: Shape

    def __call__(self) -> Any:
        """For Dask's own schedulers."""
        check_lent_copies()
        with as_chunk():
            part = self._staged_part()
            _native.read_chunk(part.expression, values := np.empty(part.shape, part.dtype))
        return values

    def _staged_part(self) -> LazyArray:
        source, start, computation = self.source, self.first, open_computation()
        if computation and id(source) in computation.staged:
            first, end, staged = computation.staged[id(source)]
            if all(a <= k and k + n <= b for a, b, k, n in zip(first, end, start, self.extents)):
                source, start = staged, tuple(map(int.__sub__, start, first))
        return source[slices_of(start, self.extents)]

    def __reduce__(self) -> NoReturn:
        raise TypeError(
            "chunks on Tarn's cluster can't go to other processes. Close Dask's client, or "
            "call dask.config.set(scheduler=tarn.scheduler)"
        )

    def __dask_tokenize__(self) -> str:
        return uuid.uuid4().hex

    def narrowed(self, index: object) -> "Read | None":
        """One read in place of this one and a selection from it, if that is a box."""
        if not isinstance(index, tuple) or len(index) != len(self.first):
            return None
        if not all(isinstance(one, slice) and one.step in (None, 1) for one in index):
            return None
        spans = [range(a, a + n)[one] for a, n, one in zip(self.first, self.extents, index)]
        first = tuple(one.start for one in spans)
        return replace(self, first=first, extents=tuple(map(len, spans)))


def box_around(reads: Sequence[Read]) -> tuple[Shape, Shape]:
    """Its first index, and its end."""
    axes = range(len(reads[0].first))
    first = tuple(min(one.first[a] for one in reads) for a in axes)
    return first, tuple(max(one.first[a] + one.extents[a] for one in reads) for a in axes)


def joined(reads: Sequence[Read], grid: Sequence[int]) -> Read | None:
    """One read in place of a grid of them, if they lie side by side in that order."""
    if any(one.source is not reads[0].source for one in reads):
        return None
    cells = [tuple(zip(one.first, one.extents)) for one in reads]
    axes = [sorted(set(spans)) for spans in zip(*cells)]
    touch = all(a + n == b for spans in axes for (a, n), (b, _) in itertools.pairwise(spans))
    if not touch or list(grid) != list(map(len, axes)) or cells != list(itertools.product(*axes)):
        return None
    return replace(reads[0], extents=tuple(sum(n for _, n in spans) for spans in axes))


@dataclass(frozen=True, eq=False)
class Write:
    """A task's function, which only an interpreter can call. The target is stored."""

    target: LazyArray
    first: Shape
    extents: Shape

    def __call__(self, chunk: object) -> NoReturn:
        raise NotImplementedError


def cells_of(chunks: Chunks) -> Iterator[tuple[Shape, Shape, Shape]]:
    """Each chunk's position, first index and extents."""
    axes = [
        list(zip(itertools.count(), itertools.accumulate(sizes, initial=0), sizes))
        for sizes in chunks
    ]
    for cell in itertools.product(*axes):
        position, first, extents = zip(*cell) if cell else ((), (), ())
        yield position, first, extents


def _usual_sizes(shape: Shape, item_size: int, given: Mapping[int, Any]) -> list[Any]:
    """Whole maps, as far as they fit. It goes by the shape alone, so bits do not follow a layout."""
    sizes = [given.get(axis, -1) for axis in range(len(shape))]
    free = [axis for axis, size in enumerate(sizes) if size == "auto"]
    fixed = [1 if axis in free else size for axis, size in enumerate(sizes)]
    taken = math.prod(map(max, dask.array.core.normalize_chunks(fixed, shape)))
    room = CHUNK_BYTES // item_size // max(taken, 1)
    if len(shape) > 4:  # An ensemble's members are used together, so they come next after maps.
        free.sort(key=lambda axis: axis or len(shape) - 2.5)
    for axis in reversed(free):
        parts = -(-shape[axis] // max(room, 1))
        sizes[axis] = -(-shape[axis] // parts) if parts else -1
        room //= max(sizes[axis], 1)
    return sizes


def chunked(values: LazyArray, sizes: Mapping[int, Any] | None = None) -> Any:
    """A Dask array. An axis that `sizes` lacks stays whole, and without them Tarn chooses."""
    stored = np.dtype(stored_type(values.dtype))
    source = copy.copy(values).standing_for(stored)
    sizes = sizes or dict.fromkeys(range(values.ndim), "auto")
    wanted = _usual_sizes(values.shape, stored.itemsize, sizes)
    chunks = dask.array.core.normalize_chunks(wanted, values.shape, dtype=stored)
    name = PREFIX + uuid.uuid4().hex
    tasks = {(name, *at): (Read(source, *box),) for at, *box in cells_of(chunks)}
    array = dask.array.Array(tasks, name, chunks, stored)
    if times.are_times(values):
        return array.map_blocks(times.from_microseconds, values.dtype, dtype=values.dtype)
    return array.astype(object if values.of_objects else values.dtype)


def reading_too(array: Any, nothing: LazyArray) -> Any:
    """The same Dask array, each of whose chunks also needs these values, of which there are none."""
    read, axes = chunked(nothing).to_delayed(optimize_graph=False)[0], tuple(range(array.ndim))
    return dask.array.blockwise(bundles.first, axes, array, axes, read, None, meta=array._meta)
