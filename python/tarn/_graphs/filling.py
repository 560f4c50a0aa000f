"""Computes Dask's arrays into hidden arrays."""

import contextlib
import math
from collections.abc import Hashable, Sequence
from typing import Any

import dask.array
import dask.core
import numpy as np

from tarn._array import Array
from tarn._graphs.boxes import Placement, Shape, Write, cells_of
from tarn._graphs.interpreter import channel
from tarn._graphs.bundling import StoresInProgram
from tarn._graphs.running import run
from tarn._graphs.scheduling import reads_cluster, scheduler
from tarn._graphs.tasks import Graph, Task, listed
from tarn._lazy import lazy


def _type_for(array: Any, target: Array) -> np.dtype[Any]:
    """What its chunks must fit."""
    return np.dtype(bool) if array.dtype == bool else target.dtype


class _Target:
    """For `dask.array.store`."""

    def __init__(self, array: Array, shape: Shape, dtype: np.dtype[Any]) -> None:
        self._array, self._dtype = array, dtype
        self._placement = Placement.of(lazy(array).reshape(shape))

    def __dask_tokenize__(self) -> int:
        return self._array._handle.id

    def __setitem__(self, key: tuple[slice, ...], chunk: Any) -> None:
        assert self._placement is not None
        first, extents = zip(*((part.start, part.stop - part.start) for part in key))
        dtype = self._dtype
        values = np.ascontiguousarray(channel.storable(chunk, dtype, extents), dtype).ravel()
        for start, count in self._placement.boxes(first, extents):
            self._array._handle.write_box(start, count, values[: math.prod(count)])
            values = values[math.prod(count) :]


class Filling:
    """Arrays that read the cluster's are computed there. Others are computed here, chunk by chunk,
    as they may read what only this process can.
    """

    def __init__(self, arrays: Sequence[Any]) -> None:
        self._arrays = arrays
        self._tasks: list[Task] = []
        is_asked_for = dask.config.get("scheduler", None) is scheduler
        if is_asked_for or any(reads_cluster(one.dask) for one in arrays):
            keys: list[Hashable] = list(dask.core.flatten([a.__dask_keys__() for a in arrays]))
            graph = dask.highlevelgraph.HighLevelGraph.merge(*(one.dask for one in arrays))
            graph = dask.utils.ensure_dict(dask.array.Array.__dask_optimize__(graph, keys))
            self._tasks, self._chunks = listed(Graph(graph), keys)

    def fill(self, targets: Sequence[Array]) -> None:
        pairs = list(zip(self._arrays, targets))
        if self._tasks:
            with contextlib.suppress(StoresInProgram):
                return self._fill_on_cluster(pairs)
        sources = [array for array, _ in pairs if array.size]
        stores = [
            _Target(target, array.shape, _type_for(array, target))
            for array, target in pairs
            if array.size
        ]
        dask.array.store(sources, stores, lock=False, scheduler="threads")

    def _fill_on_cluster(self, pairs: Sequence[tuple[Any, Array]]) -> None:
        chunks = iter(self._chunks)
        for number, (array, target) in enumerate(pairs):
            stored = lazy(target).reshape(array.shape).standing_for(_type_for(array, target))
            for at, first, extents in cells_of(array.chunks):
                write = Task((f"save-{number}", *at), None, [0], Write(stored, first, extents))
                write.inputs = {0: next(chunks)}
                self._tasks.append(write)
        run(self._tasks, [])
