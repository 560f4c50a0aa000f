"""xarray keeps a file's variable once it has read all of it. An array, unlike a file, may change."""

import functools
import os
from collections.abc import Callable
from copy import deepcopy
from typing import Any

import numpy as np
from numpy.typing import NDArray
from xarray.backends import BackendArray
from xarray.core import indexing

from tarn import _native
from tarn._origins import Origin, add_origins, marks_of, natives, origins_of, owner_of
from tarn._transactions import (
    Computation,
    at_one_instant,
    is_called_for_chunk,
    open_computation,
    own_step,
)

PARTS = "__getitem__", "_oindex_get", "_vindex_get", "transpose"
ASSIGNMENTS = "__setitem__", "_oindex_set", "_vindex_set"


def _stored_under(wrapper: Any) -> Any:
    """The engine's FileLikeArray, or None."""
    while wrapper is not None and not isinstance(wrapper, BackendArray):
        is_xarrays = type(wrapper).__module__.startswith("xarray.")
        wrapper = getattr(wrapper, "array", None) if is_xarrays else None
    return wrapper


def is_still_stored(data: Any) -> bool:
    """Whether a variable's values will be read from the cluster when they are used."""
    stored = data._stored_in_use() if isinstance(data, CurrentCache) else _stored_under(data)
    return hasattr(stored, "note_read")


def checksum_of_values(values: NDArray[Any]) -> int:
    plain = values.astype(str) if values.dtype == object else values
    return _native.checksum(np.ascontiguousarray(plain).reshape(-1).view(np.uint8))


class _Copy:
    def __init__(self, values: NDArray[Any], origin: Origin) -> None:
        self.values, self.origin, self._checksum = values, origin, checksum_of_values(values)
        self.read, self.process = origin.native, os.getpid()

    def is_edited(self) -> bool:
        return checksum_of_values(self.values) != self._checksum

    def can_serve(self, computation: Computation, stored: Any) -> bool:
        if self.read.is_waived:
            return False
        if not own_step() and any(one.state is self.origin.state for one in computation.given):
            return True  # As in `a - a.mean()`, which is then of the mean's instant.
        if not self.read.is_unchanged():
            return False
        stored.note_read()
        return self.read.is_unchanged()  # Only then is it what that read would give.


class CurrentCache(indexing.MemoryCachedArray):
    """Gives its copy only while the array is unchanged. The copy takes the array's place once the
    program has edited it or forked, or outside a step if the array is gone.
    """

    __slots__ = ("_copy", "__weakref__")

    def __init__(self, array: Any, copy: _Copy | None = None) -> None:
        super().__init__(array)
        self._copy = copy

    def copied(self, deep: bool) -> "CurrentCache":
        if not deep:
            return self.passed_on(CurrentCache(self.array, self._copy))
        self._stored_in_use()
        other = self.passed_on(CurrentCache(self.array))
        if isinstance(self.array, indexing.NumpyIndexingAdapter):
            other.array = indexing.NumpyIndexingAdapter(values := self.array.array.copy())
            add_origins(values, marks_of([owner_of(self.array.array)]))
        elif self._copy:
            other._adopt(_Copy(self.get_duck_array().copy(), self._copy.origin))
        else:
            other.array = deepcopy(self.array)
        return other

    def passed_on(self, part: "CurrentCache") -> "CurrentCache":
        """Its own origins are those of the places that were selected."""
        add_origins(part, marks_of([self]))
        return part

    def _stored_in_use(self) -> Any:
        stored = _stored_under(self.array)
        if stored is None or (copy := self._copy) is None:
            return stored
        if (
            copy.process != os.getpid()
            or copy.is_edited()
            or (not own_step() and _native.name_of(stored.array._handle.id) is None)
        ):
            self._adopt(copy)
            return None
        return stored

    def _adopt(self, copy: _Copy) -> None:
        add_origins(owner_of(copy.values), [copy.origin])
        self.array = indexing.NumpyIndexingAdapter(copy.values)

    def _values_of(self, stored: Any) -> NDArray[Any]:
        computation, identity = open_computation(), stored.array._handle.id
        assert computation is not None
        computation.reads.note_origins(natives(origins_of([self])))
        if (copy := self._copy) is None or not copy.can_serve(computation, stored):
            computation.gives_origins = True
            values = np.asarray(self.array)
            reads = [one for one in computation.reads.origins() if one.id == identity]
            if not reads:  # There are no values.
                return values
            copy = self._copy = _Copy(values, Origin(reads[0]))
        computation.copied[identity] = copy.origin
        return copy.values

    def get_duck_array(self) -> Any:
        stored = self._stored_in_use()
        if stored is None or is_called_for_chunk():  # A chunk is of its graph's snapshot.
            return np.asarray(self.array)
        return at_one_instant(functools.partial(self._values_of, stored))

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> Any:
        values = np.asarray(self.get_duck_array(), dtype)
        return values.copy() if copy else values

    def __reduce__(self) -> tuple[Any, ...]:
        self._stored_in_use()
        return CurrentCache, (self.array,)


def _wrap(name: str) -> None:
    method: Callable[..., Any] = getattr(indexing.MemoryCachedArray, name)

    @functools.wraps(method)
    def wrapper(self: CurrentCache, *arguments: Any) -> Any:
        if self._stored_in_use() is not None and name in ASSIGNMENTS:
            self.get_duck_array()
            if self._copy:
                self._adopt(self._copy)
        result = method(self, *arguments)
        return self.passed_on(result) if isinstance(result, CurrentCache) else result

    setattr(CurrentCache, name, wrapper)


for _name in vars(indexing.MemoryCachedArray).keys() & {*PARTS, *ASSIGNMENTS}:
    _wrap(_name)
