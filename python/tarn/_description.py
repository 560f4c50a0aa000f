"""What a handle tells of its array without reading any values."""

import functools
import math
from collections.abc import Hashable, Mapping
from types import MappingProxyType
from typing import Any

import numpy as np
from numpy.typing import NDArray

from tarn import _native
from tarn._attributes import attributes_of, numbers_of
from tarn._coordinates import Coordinate
from tarn._sources import Source, are_default


def _frozen(values: dict[str, Any]) -> Mapping[str, Any]:
    """An edit to a copy would be lost, so it raises."""
    for value in values.values():
        if isinstance(value, np.ndarray):
            value.flags.writeable = False
    return MappingProxyType(values)


class Shaped:
    """What NumPy's arrays derive from their shape."""

    shape: tuple[int, ...]

    @property
    def ndim(self) -> int:
        return len(self.shape)

    @property
    def size(self) -> int:
        return math.prod(self.shape)


class Description(Shaped):
    """An array's shape, attributes and coordinates, as they were when it was opened."""

    name: str
    dtype: np.dtype[Any]
    block: tuple[int, ...]
    dims: tuple[str, ...]
    _handle: _native.Handle

    def __init__(self, handle: _native.Handle) -> None:
        vars(self).update(
            name=handle.name,
            dtype=np.dtype(handle.type),
            shape=tuple(handle.shape),
            block=tuple(handle.block),
            dims=tuple(handle.dimensions),
            _handle=handle,
        )

    def __setattr__(self, name: str, value: object) -> None:
        raise AttributeError(f"can't set {name!r}: an array is described when it is created")

    @property
    def attrs(self) -> Mapping[str, Any]:
        """The attributes, read-only, as they are fixed when an array is created."""
        return _frozen(attributes_of(self._handle.field()[0]))

    @property
    def coords(self) -> Mapping[str, NDArray[Any]]:
        """The coordinates that were imported with the array, read-only. Times are plain numbers."""
        labels = self._handle.field()[1].items()
        return _frozen(
            {name: numbers_of(values).reshape(shape) for name, (_, shape, values, _) in labels}
        )

    def __len__(self) -> int:
        return self.shape[0]

    def _coordinates(self) -> dict[Hashable, Coordinate]:
        found: dict[Hashable, Coordinate] = {}
        for name, (dims, shape, stored, attrs) in self._handle.field()[1].items():
            values = numbers_of(stored).reshape(shape)
            found[name] = Coordinate(tuple(dims), values, attributes_of(attrs), whole=values)
        return found

    @property
    def _value_type(self) -> np.dtype[Any]:
        """A mask is stored as int8."""
        is_mask = self.dtype == np.int8 and self._handle.is_mask
        return np.dtype(bool) if is_mask else self.dtype

    @property
    def _variable_name(self) -> str:
        name = self.name.rpartition("@")[0] if self._handle.is_tag else self.name
        return name.rpartition("/")[2]

    def _has_labels(self) -> bool:
        return not are_default(self.dims) or bool(self._coordinates())

    def _as_source(self) -> Source:
        coordinates = functools.cache(self._coordinates)
        return Source(self.dims, self.attrs, lambda name: coordinates().get(name), is_strict=True)
