"""Takes results that are too large for Python to a Zarr store, a part at a time."""

import contextlib
import functools
import uuid
from collections.abc import Iterator, Sequence
from typing import Any

from xarray.backends.common import ArrayWriter

from tarn import _native
from tarn._array import Array
from tarn._lazy import MOST_IMPLICIT_BYTES, LazyArray, lazy


@contextlib.contextmanager
def staged(arrays: Sequence[LazyArray]) -> Iterator[list[LazyArray]]:
    """Computes them from one snapshot into hidden arrays, which last until the end of the block."""
    made = _native.save([_new_array(one) for one in arrays if one.size], False)
    try:
        stored = (lazy(Array(handle)) for handle in made.handles)
        yield [
            next(stored).reshape(one.shape).standing_for(one.dtype) if one.size else one
            for one in arrays
        ]
    finally:
        made.discard()


def _new_array(values: LazyArray) -> "_native.NewArray":
    if not 1 <= values.ndim <= 4:  # No array has so many axes, or so few.
        values = values.reshape((-1, *values.shape[-3:]))
    dims = [f"dim_{axis}" for axis in range(values.ndim)]
    return uuid.uuid4().hex, values.expression, dims, {}, {}, {}


def _write(values: LazyArray, target: Any, first: list[int]) -> None:
    """Halves the values until they fit in Python, between the target's chunks if it can."""
    box = [slice(start, start + extent) for start, extent in zip(first, values.shape)]
    if values.nbytes <= MOST_IMPLICIT_BYTES:
        target[tuple(box)] = values.read()
        return
    for chunks in target.chunks, [1] * values.ndim:
        for axis, (part, chunk) in enumerate(zip(box, chunks)):
            low, high = part.start // chunk, (part.stop - 1) // chunk
            if low < high:
                middle = (low + high + 1) // 2 * chunk
                before, cut = (slice(None),) * axis, middle - part.start
                _write(values[(*before, slice(cut))], target, first)
                later = [*first[:axis], middle, *first[axis + 1 :]]
                _write(values[(*before, slice(cut, None))], target, later)
                return


def wrap_writer() -> None:
    """xarray would hand Zarr the whole variable, which only some of its versions can take."""
    add = ArrayWriter.add

    @functools.wraps(add)
    def wrapper(self: Any, source: Any, target: Any, region: Any = None) -> Any:
        if not isinstance(source, LazyArray) or not hasattr(target, "chunks"):
            return add(self, source, target, region)
        parts = region or [slice(None)] * source.ndim
        _write(source, target, [range(n)[part].start for n, part in zip(target.shape, parts)])

    setattr(ArrayWriter, "add", wrapper)
