"""Arrays, as Python sees them."""

import contextlib
import functools
import operator
import sys
import uuid
import warnings
from collections.abc import Hashable, Iterator, Mapping, Sequence
from typing import Any, Literal, NoReturn, TypeAlias, cast

import numpy as np
from numpy.typing import ArrayLike, DTypeLike, NDArray

from tarn import _native
from tarn._alignment import Target, aligned, is_labelled, is_strict
from tarn._appending import Additions, additions
from tarn._chained_writes import refuse_chained_write
from tarn._coordinates import Coordinate
from tarn._description import Description
from tarn._digests import check_digests
from tarn._errors import Error
from tarn._fitting import fitted
from tarn._local_schedulers import wrap_local_schedulers
from tarn._origins import writing_to
from tarn._past_reads import changing, note_look, note_own_append, storing_for_dask
from tarn._selection import Selection
from tarn._sources import unmasked
from tarn._stored_times import as_stored
from tarn._transactions import (
    as_chunk,
    as_programs_own,
    is_saving,
    is_called_for_chunk,
    open_computation,
    readers,
)
from tarn._undecoded import check_decoded

Axes: TypeAlias = int | str | Sequence[int | str] | None
Index: TypeAlias = int | tuple[int, ...]


def _reopened(name: str, identity: int, length: int) -> "Array":
    """The same array under whatever name it has now, and never another that has taken its name."""
    while (now := _native.name_of(identity)) is not None:
        try:
            handle = _native.reopen(now, length)
        except Error:
            if _native.name_of(identity) == now:
                raise
            continue
        if handle.id != identity:
            continue
        if len(array := Array(handle)) < length:
            raise Error(
                f"{now!r} was pickled with a length of {length}, and now has {len(array)}, as the "
                "cluster was restored from backups or a loss was accepted. Open it again"
            )
        return array
    raise Error(
        f"the array that was pickled as {name!r} has been removed, or is not shared with you"
    )


def _unpickled(name: str, identity: int, length: int) -> "Array":
    try:
        return _reopened(name, identity, length)
    except Error:  # A pool's process would die of it, and its task never be answered.
        return _Unopened(name, identity, length)


class Reference:
    """It is unpickled as the array."""

    def __init__(self, array: "Array") -> None:
        self._arguments = array.name, array._handle.id, len(array)

    def __reduce__(self) -> tuple[Any, ...]:
        return _unpickled, self._arguments


NO_COMPARISON = "an array has no operators. For a == b, write a[...] == b"


class _Sameness:
    """What `a == b` gives for two handles. It serves `a in handles`, but is no array's mask."""

    def __init__(self, holds: bool) -> None:
        self._holds = holds

    def __bool__(self) -> bool:
        return self._holds

    def __array__(self, *arguments: object, **options: object) -> NoReturn:
        raise TypeError(NO_COMPARISON)


class Array(Description):
    """A handle on a named array, which `create` and `open` give.

    It is indexed as a NumPy array is, but a read returns a copy. Each read sees one snapshot, and
    each write is saved whole when it returns. Threads may share a handle.
    """

    def __iter__(self) -> Iterator[Any]:
        """Its rows are read-only, as a write to one would not reach the array."""
        for index in range(len(self)):
            if isinstance(row := self[index], np.ndarray):
                row.flags.writeable = False
            yield row

    def __repr__(self) -> str:
        return f"<tarn.Array {self.name!r}: {self.dtype} {self.shape}>"

    def __reduce__(self) -> tuple[Any, ...]:
        with as_programs_own():
            self._note_reads_elsewhere()
            _native.note_length(self._handle)  # Another process would read any later rows too.
        return Reference(self).__reduce__()

    def _note_reads_elsewhere(self) -> None:
        """It is being pickled. Another process may read it any number of times."""
        if not is_saving():
            note_look(self._handle)
        for _ in range(2 if readers() else 0):
            _native.note_read(_native.Expression.of_array(self._handle))

    def __iadd__(self, other: object) -> NoReturn:
        """Python would otherwise bind the name to a NumPy array, and write nothing."""
        raise TypeError("an array has no operators. For a += b, write a[...] += b")

    __isub__ = __imul__ = __imatmul__ = __itruediv__ = __ifloordiv__ = __imod__ = __iadd__
    __ipow__ = __ilshift__ = __irshift__ = __iand__ = __ior__ = __ixor__ = __iadd__

    def __eq__(self, other: object) -> Any:
        """Python would otherwise give a single False. NumPy's operands compare the elements."""
        if isinstance(other, int | float | list) and not isinstance(other, np.generic):
            raise TypeError(NO_COMPARISON)
        return _Sameness(self is other) if isinstance(other, Array) else NotImplemented

    def __ne__(self, other: object) -> Any:
        same = self.__eq__(other)
        return same if same is NotImplemented else _Sameness(not same)

    __hash__ = object.__hash__

    def __dask_tokenize__(self) -> str:
        """Its values may change at any time, so Dask must take no two uses of it for one."""
        wrap_local_schedulers()
        return uuid.uuid4().hex

    def __array__(self, dtype: DTypeLike | None = None, copy: bool | None = None) -> NDArray[Any]:
        if copy is False:
            raise ValueError("an array on a cluster can't be read without copying it")
        return np.asarray(self[...], dtype)

    def __getitem__(self, key: object) -> Any:
        refuse_chained_write(sys._getframe().f_back or sys._getframe())
        is_chunk = is_called_for_chunk()
        if is_chunk:  # `from_array` reads an empty one as it makes its graph.
            wrap_local_schedulers()
        with as_chunk() if is_chunk else as_programs_own():
            if not open_computation():
                note_look(self._handle)
            return self._read(key)

    def _read(self, key: object) -> Any:
        selection = self._selection(key)
        if selection.is_sparse:
            places = selection.places()
            values = np.empty(places.shape, self.dtype)
            self._handle.gather(places, values)
            return values
        values = np.empty(selection.extents, self.dtype)
        if values.size == 1:
            self._handle.read(selection.first, values)
        elif values.size > 1 and selection.is_box:
            self._handle.read_box(selection.first, selection.extents, values)
        elif values.size > 1:
            self._handle.read_outer(selection.indices(), values)
        return values[selection.local]

    def __setitem__(self, key: object, value: ArrayLike) -> None:
        selection = self._selection(key)
        given = self._converted(value)
        check_decoded(self, value, given)
        if is_labelled(value) and self._has_labels():
            if selection.has_names or is_strict(value):
                given = aligned(value, given, self._target(selection))
        shape = selection.result_shape()
        while given.ndim > len(shape) and given.shape[0] == 1:
            given = given[0, ...]
        values = np.broadcast_to(given, shape)
        if values.size > 0:
            with storing_for_dask() if is_called_for_chunk() else contextlib.nullcontext():
                with writing_to(self._handle):
                    self._write(selection, given, values)

    def _write(self, selection: Selection, given: NDArray[Any], values: NDArray[Any]) -> None:
        if selection.has_arrays or not selection.is_box:
            self._handle.scatter(selection.places(), np.ascontiguousarray(values))
        elif values.size == 1:
            self._handle.write(selection.first, np.resize(given, 2))
        elif given.size == 1:
            self._handle.fill(selection.first, selection.extents, np.ascontiguousarray(given))
        elif selection.is_reversed:
            box = np.empty(selection.extents, self.dtype)
            box[selection.local] = values
            self._handle.write_box(selection.first, selection.extents, box)
        else:
            self._handle.write_box(selection.first, selection.extents, np.ascontiguousarray(values))

    def append(self, values: ArrayLike, coords: Mapping[str, ArrayLike] | None = None) -> "Array":
        """Adds to the first axis, atomically, and returns the longer array. Use that from then on.

        `coords` has the new values of each coordinate along that axis, in its own units, unless
        `values` is a DataArray that has them.
        """
        given = dict(coords or {})
        if isinstance(values, getattr(sys.modules.get("xarray"), "DataArray", ())):
            from tarn._new_coordinates import new_coordinates

            own = cast(Any, values).coords.variables.items()
            along = {key: one for key, one in own if key not in given and self.dims[0] in one.dims}
            given.update(new_coordinates(self._coordinates(), self.dims[0], along))
        return self._append(values, given, None)

    def _append(
        self, values: ArrayLike, coords: Mapping[str, ArrayLike], reads: _native.ReadSet | None
    ) -> "Array":
        given = self._converted(values, is_exact=is_labelled(values))
        check_decoded(self, values, given)
        given, additional = additions(self, values, given, coords)
        check_digests(self._handle, values)
        return self._extended(given.shape, np.ascontiguousarray(given), additional, reads)

    def _extended(
        self, shape: Sequence[int], values: Any, more: Additions, reads: _native.ReadSet | None
    ) -> "Array":
        with changing(self.name):
            longer, losses, descriptions = self._handle.append(shape, values, *more, reads)
            note_own_append(self.name, *descriptions)
        for text in losses:
            with contextlib.suppress(UserWarning):  # It is saved, so nothing may raise.
                warnings.warn(text)
        return Array(longer)

    def fetch_add(self, index: Index, increment: float) -> Any:
        """Adds to one element, atomically, and returns what it held. Integers wrap."""
        while self._value_type == bool:  # The sum must fit too.
            held = self._read(tuple(self._element(index)))
            if self.compare_exchange(index, held, int(held) + increment)[0]:
                return held
        pair = np.resize(self._converted(increment).reshape(()), 2)
        with writing_to(self._handle):
            self._handle.fetch_add(self._element(index), pair)
        return pair[0]

    def compare_exchange(self, index: Index, expected: float, desired: float) -> tuple[bool, Any]:
        """Sets one element to `desired` if it has the bits of `expected`, atomically.

        Returns whether it did, and what the element held.
        """
        pair = np.stack([self._converted(value).reshape(()) for value in (expected, desired)])
        wanted = pair[0].tobytes()
        with writing_to(self._handle):
            self._handle.compare_exchange(self._element(index), pair)
        return pair[0].tobytes() == wanted, pair[0]

    # The reductions run on the cluster. An axis is given by its number or its name.

    def sum(self, axis: Axes = None) -> Any:
        """Skips NaN. Floats give the exact sum, rounded once to float64. Integers give 64 bits."""
        return self._reduce(_native.Reduction.sum, axis)

    def mean(self, axis: Axes = None) -> Any:
        """Skips NaN, and gives NaN where there is nothing else."""
        return self._reduce(_native.Reduction.mean, axis)

    def min(self, axis: Axes = None) -> Any:
        """Skips NaN, and gives NaN where there is nothing else."""
        return self._reduce(_native.Reduction.min, axis).astype(self.dtype)

    def max(self, axis: Axes = None) -> Any:
        """Skips NaN, and gives NaN where there is nothing else."""
        return self._reduce(_native.Reduction.max, axis).astype(self.dtype)

    def count(self, axis: Axes = None) -> Any:
        """The number of elements that are not NaN."""
        return self._reduce(_native.Reduction.count, axis)

    def _reduce(self, reduction: _native.Reduction, axis: Axes) -> Any:
        given = range(self.ndim) if axis is None else axis
        each = given if isinstance(given, Sequence) and not isinstance(given, str) else [given]
        axes = [self._axis(one) for one in each]
        if len(set(axes)) < len(axes):
            raise ValueError(f"an axis is repeated in {axis}")
        is_extreme = reduction in (_native.Reduction.min, _native.Reduction.max)
        if is_extreme and self.dtype.kind != "f" and any(self.shape[one] == 0 for one in axes):
            raise ValueError(f"{self.name!r} has no elements there, and {self.dtype} has no NaN")
        kept = [extent for number, extent in enumerate(self.shape) if number not in axes]
        results = np.empty(kept, self._handle.result_type(reduction))
        if kept:  # One number for the whole array can't stand in for its elements.
            note_look(self._handle)
        self._handle.reduce(reduction, axes, results)
        return results[()]

    def _axis(self, axis: int | str) -> int:
        if isinstance(axis, str) and axis in self.dims:
            return self.dims.index(axis)
        if not isinstance(axis, str) and -self.ndim <= axis < self.ndim:
            return operator.index(axis) % self.ndim
        raise ValueError(f"{self.name!r} has no axis {axis!r}. Its axes are {self.dims}")

    def _element(self, index: Index) -> list[int]:
        selection = Selection(index, self.shape)
        if selection.result_shape() != ():
            raise IndexError(f"an element is named by {self.ndim} integers, not by {index!r}")
        return selection.first

    def _selection(self, key: object) -> Selection:
        def line_up(given: Any, mask: NDArray[Any], first: int) -> Any:
            if not (is_labelled(given) and self._has_labels()):
                return mask
            dims = self.dims[first:][: mask.ndim]
            return aligned(given, mask, self._target(Selection(..., self.shape, self.dims), dims))

        return Selection(key, self.shape, self.dims, line_up)

    def _target(self, selection: Selection, dims: Sequence[Hashable] = ()) -> Target:
        """The selected elements, along all the selection's axes or along `dims`."""
        extents = dict(zip(selection.result_dims(), selection.result_shape()))
        dims = dims or selection.result_dims()

        @functools.cache
        def coordinates() -> dict[Hashable, Coordinate]:
            return {
                name: one._replace(values=one.values[np.ix_(*map(selection.along, one.dims))])
                for name, one in self._coordinates().items()
                if one.dims and set(one.dims) <= set(dims)
            }

        return Target(dims, [extents[dim] for dim in dims], self.dims, coordinates)

    def _converted(self, value: ArrayLike, is_exact: bool = False) -> NDArray[Any]:
        """Unlike NumPy, refuses to truncate, wrap or overflow a number, or to drop a mask."""
        given = unmasked(value)
        if given.dtype.kind in "mM":
            return self._exact_times(given)
        if self.dtype.kind != "f" and _may_be_rounded(value, given):
            return self._exact_integers(value)
        if given.dtype.kind not in "biuf":
            raise TypeError(f"{self.name!r} holds {self.dtype}, and can't take {given.dtype}")
        return fitted(given, self._value_type, self.name, is_exact).view(self.dtype)

    def _exact_times(self, times: NDArray[Any]) -> NDArray[Any]:
        counts = as_stored(times, self.attrs, self.name, self.dtype)
        converted = self._converted(counts)
        if not np.array_equal(converted.astype(counts.dtype), counts, equal_nan=True):
            raise ValueError(f"{self.name!r} holds {self.dtype}, which would round these times")
        return converted

    def _exact_integers(self, value: ArrayLike) -> NDArray[Any]:
        items = np.array(value, object)
        integers = [int(item) for item in items.flat]
        limits = np.iinfo(self.dtype)
        for integer, item in zip(integers, items.flat):
            if integer != item or not limits.min <= integer <= limits.max:
                raise ValueError(f"{self.name!r} holds {self.dtype}, which would change {item}")
        return np.array(integers, self.dtype).reshape(items.shape)


class _Unopened(Array):
    """One that could not be opened when it was unpickled. Each use tries again."""

    _pickled: tuple[str, int, int]

    def __init__(self, name: str, identity: int, length: int) -> None:
        vars(self)["_pickled"] = name, identity, length

    def __getattr__(self, name: str) -> Any:
        if name not in ("name", "dtype", "shape", "block", "dims", "_handle"):
            raise AttributeError(name)
        vars(self).update(vars(_reopened(*self._pickled)))
        object.__setattr__(self, "__class__", Array)
        return vars(self)[name]

    def __repr__(self) -> str:
        return f"<tarn.Array {self._pickled[0]!r}, which could not be opened>"

    def __reduce__(self) -> tuple[Any, ...]:
        return _unpickled, self._pickled


def _may_be_rounded(value: object, given: NDArray[Any]) -> bool:
    """Whether NumPy chose floating point for a list of numbers, which are too large for it."""
    if hasattr(value, "dtype") or given.dtype.kind != "f":
        return False
    return bool(np.isfinite(given).all() and (abs(given) >= 2**53).any())


def create(
    name: str,
    shape: int | Sequence[int],
    dtype: DTypeLike = "float64",
    *,
    dims: Sequence[str] | None = None,
    attrs: Mapping[str, str] | None = None,
    like: Array | None = None,
    distribution: Literal["block", "block_cyclic", "cyclic"] = "block",
    block: Sequence[int] = (),
    growing: bool = False,
) -> Array:
    """Makes an array of zeros. Raises Error if the name is taken.

    With `like`, it also has that array's attributes, and those of its coordinates that fit. With
    `growing`, it can be appended to.
    """
    extents = list(shape) if isinstance(shape, Sequence) else [shape]
    attributes = dict(attrs or {})
    if not all(isinstance(value, str) for value in attributes.values()):
        raise TypeError("an attribute's value must be a string")
    if dims is not None:
        if isinstance(dims, str):
            dims = [dims]
        if len(dims) != len(extents) or any(not dim.strip() or "," in dim for dim in dims):
            raise ValueError(f"the {len(extents)} axes each need a name, with no comma: {dims}")
        attributes["dimensions"] = ",".join(dims)
    if growing:
        if block or distribution != "block":
            raise ValueError("a growing array chooses its own distribution and blocks")
        block = [1] + [0] * (len(extents) - 1)
    spread = _native.Distribution.__members__.get(distribution)
    if spread is None:
        raise ValueError(f"there is no distribution {distribution!r}")
    model = None if like is None else like._handle
    type_name = np.dtype(dtype).name
    return Array(_native.create(name, type_name, extents, attributes, spread, block, model))


def open(name: str) -> Array:
    """Raises Error if there is no such array."""
    return Array(_native.open(name))
