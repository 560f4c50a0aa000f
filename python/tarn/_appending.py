"""Makes what `Array.append` is given into what C++ takes, and checks it against the array."""

import functools
import math
from collections.abc import Hashable, Mapping
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tarn import _native
from tarn._alignment import Dims, Target, aligned, is_labelled
from tarn._attributes import native_attributes
from tarn._coordinates import Coordinate
from tarn._description import Description
from tarn._sources import source_of, unmasked

# How the names begin of attributes that tell how a file stores values.
STORAGE = ("_", "scale_factor", "add_offset", "missing_value", "valid_")
STEPS_NOTE = "_TarnNamedSteps"  # See src/files/labels/steps_note.hpp.


class Additions(NamedTuple):
    elements: dict[str, Any]  # The new ones of the array's coordinates.
    meanings: "list[tuple[str, _native.Attributes]]"  # What came with those, or with the values.


def additions(
    array: Description, value: Any, values: NDArray[Any], coords: Mapping[str, Any]
) -> tuple[NDArray[Any], Additions]:
    """The `values` of `value` in the array's order, and what goes with them."""
    own = functools.cache(array._coordinates)
    meanings: list[tuple[str, Mapping[str, Any]]] = []
    more = {}
    said: dict[Hashable, Mapping[str, Any]] = {}
    for name, given in coords.items():
        elements = unmasked(given)
        if is_labelled(given) and name in own():
            elements, attributes = _in_order(given, elements, own()[name].dims)
            meanings += [(name, one) for one in attributes]
            said[name] = attributes[0]
        if elements.dtype.kind == "O" and all(isinstance(one, str) for one in elements.flat):
            elements = elements.astype(str)
        elements = elements.astype(np.int8) if elements.dtype == bool else elements
        if elements.dtype.kind not in "iufU":
            raise TypeError(f"{name!r} takes numbers in its units or text, not {elements.dtype}")
        more[name] = elements.ravel()

    @functools.cache
    def coordinates() -> dict[Hashable, Coordinate]:
        parts = {name: one for name, one in own().items() if array.dims[0] not in one.dims}
        for name in own().keys() & more.keys() - parts.keys():
            if (part := _new_part(own()[name], more[str(name)])) is not None:
                parts[name] = part._replace(attributes={**part.attributes, **said.get(name, {})})
        return parts

    if is_labelled(value):
        shape = (*(values.shape[:1] or [1]), *array.shape[1:])
        placing = array._handle.placing_labels()
        target = Target(array.dims, shape, array.dims, coordinates, placing, meanings)
        values = aligned(value, values, target)
    if values.ndim != array.ndim or values.shape[1:] != array.shape[1:]:
        raise ValueError(f"values of shape {values.shape} can't be appended to {array.shape}")
    lists = {name: elements.tolist() for name, elements in more.items()}
    plain = [(name, _plain(attributes)) for name, attributes in meanings]
    return values, Additions(lists, plain)


def _in_order(
    given: Any, elements: NDArray[Any], dims: Dims
) -> tuple[NDArray[Any], list[Mapping[str, Any]]]:
    """Elements of a coordinate that has these axes, and the attributes that came with them."""
    if isinstance(given, list | tuple):
        items = [_in_order(item, elements[k, ...], dims[1:]) for k, item in enumerate(given)]
        return np.stack([item for item, _ in items]), [one for _, all in items for one in all]
    source = source_of(given)
    if len(source.dims) == len(dims) == elements.ndim:
        elements = aligned(given, elements, Target(dims, elements.shape, dims, dict), loosely=True)
    return elements, [source.attributes]


def _new_part(own: Coordinate, elements: NDArray[Any]) -> Coordinate | None:
    """None if there are none, too few or of another sort, which C++ will report."""
    shape = own.values.shape[1:]
    if not elements.size or elements.size % max(math.prod(shape), 1):
        return None
    if elements.dtype.kind == own.values.dtype.kind == "f":
        elements = elements.astype(own.values.dtype)
    values = elements.reshape(-1, *shape)
    is_alike = (values.dtype.kind in "iuf") == (own.values.dtype.kind in "iuf")
    return (
        own._replace(values=values, whole=np.concatenate([own.values, values]))
        if is_alike
        else None
    )


def _plain(attributes: Mapping[str, Any]) -> "_native.Attributes":
    """Only text and numbers can bear on what values mean, and not those that an import drops."""
    plain: dict[str, Any] = {}
    for key, value in attributes.items():
        if not str(key).isprintable() or (str(key).startswith(STORAGE) and key != STEPS_NOTE):
            continue
        items = value if isinstance(value, list | tuple) else [value]
        if isinstance(value, str):
            plain[key] = value.encode(errors="replace").decode()
        elif isinstance(value, np.ndarray) or all(map(np.isscalar, items)):
            numbers = np.ravel(value)
            if numbers.dtype.kind in "iuf":
                plain[key] = numbers.astype(float) if numbers.dtype == np.float16 else numbers
    return native_attributes(plain)
