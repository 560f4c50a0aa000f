"""Computes results into hidden arrays, and takes those to a Zarr store a part at a time."""

import contextlib
import functools
import math
import uuid
from collections.abc import Callable, Collection, Iterator, Sequence
from typing import Any

from xarray.backends.common import ArrayWriter

from tarn import _native
from tarn._array import Array
from tarn._lazy import MOST_IMPLICIT_BYTES, LazyArray, is_dasks, lazy
from tarn._lazy.array import stored_type
from tarn._lent_copies import check_lent_copies

# Computes Dask's arrays into those on the cluster. Only a caller that may have some gives it.
Fill = Callable[[list[Any], list[Array]], None] | None


def stacked(shape: Sequence[int]) -> tuple[int, ...]:
    """The shape of the array that holds such values. It has from one to four axes."""
    return tuple(shape) if 1 <= len(shape) <= 4 else (math.prod(shape[:-3]), *shape[-3:])


def add_computed(
    made: _native.Unpublished,
    arrays: Sequence[tuple[Any, ...]],
    fill: Fill,
    growing: Collection[str] = (),
) -> list[Array]:
    """Each is as `_native.NewArray`, but its values are a LazyArray or one of Dask's arrays."""
    check_lent_copies()
    chunked = {name: values for name, values, *_ in arrays if is_dasks(values)}
    filled = {
        name: Array(made.reserve(name, stored_type(one.dtype), stacked(one.shape), name in growing))
        for name, one in chunked.items()
    }
    if chunked:
        assert fill
        fill(list(chunked.values()), [filled[name] for name in chunked])
    native = []
    for name, values, shape, dims, attributes, labels, file_attributes in arrays:
        stored = lazy(filled[name]) if name in filled else values.reshape(stacked(values.shape))
        labels = {
            key: (*axes, one.expression if isinstance(one, LazyArray) else one, own)
            for key, (*axes, one, own) in labels.items()
        }
        native.append((name, stored.expression, shape, dims, attributes, labels, file_attributes))
    return [Array(handle) for handle in made.add(native, list(growing))]


@contextlib.contextmanager
def hidden_arrays(arrays: Sequence[Any], fill: Fill) -> Iterator[list[Array]]:
    """Computes them from one snapshot into hidden arrays, which last until the end of the block."""
    made = _native.Unpublished()
    try:
        yield add_computed(made, list(map(_new_array, arrays)), fill)
    finally:
        made.discard()


@contextlib.contextmanager
def staged(arrays: Sequence[Any], fill: Fill = None) -> Iterator[list[Any]]:
    """The same, but gives values that have their shapes and types."""
    with hidden_arrays([one for one in arrays if one.size], fill) as hidden:
        stored = map(lazy, hidden)
        yield [
            next(stored).reshape(one.shape).standing_for(one.dtype) if one.size else one
            for one in arrays
        ]


def _new_array(values: Any) -> tuple[Any, ...]:
    shape = stacked(values.shape)
    dims = [f"dim_{axis}" for axis in range(len(shape))]
    return uuid.uuid4().hex, values, shape, dims, {}, {}, {}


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
