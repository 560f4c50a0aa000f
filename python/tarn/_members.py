"""Which of a Dataset's variables become arrays, and which are kept as the labels of those."""

from collections.abc import Container, Hashable, Mapping
from typing import Any

import numpy as np
import xarray as xr

from tarn import _native
from tarn._array import open as open_array
from tarn._attributes import attributes_of, native_attributes, numbers_of
from tarn._coordinates import Coordinate, are_same
from tarn._xarray import COPIED, IS_ARRAY, UNLISTED, checksum_of, merged

# The attributes that name other variables. What the first ones name means nothing by itself.
OUTLINES = "bounds", "climatology", "grid_mapping"
NOTES = *OUTLINES, "formula_terms"


def _named_in(attributes: Mapping[Any, Any], keys: tuple[str, ...]) -> set[Hashable]:
    return {word.rstrip(":") for key in keys for word in str(attributes.get(key, "")).split()}


def _notes_on(values: xr.DataArray, keys: tuple[str, ...]) -> set[Hashable]:
    """The variables that describe this one or its coordinates, such as their bounds."""
    return set().union(*(_named_in(one.attrs, keys) for one in (values, *values.coords.values())))


def _adds_nothing(variable: xr.Variable, name: str, replaces: bool) -> bool:
    """To the array that has its name. It may be another array's copy of that, and out of date."""
    if COPIED in variable.encoding and variable.encoding[COPIED] == checksum_of(variable):
        return True
    if replaces:
        return False
    array = open_array(name)
    return bool(variable.equals(merged([array]).variables[array._variable_name]))


def split(
    whole: xr.Dataset, folder: str, replaces: bool, grows: bool
) -> dict[Hashable, xr.Dataset]:
    """The variables that become arrays, each with its labels. Between them they have all.

    A formula's term, such as the surface pressure, is an array unless there can be only one.
    """
    data = whole.copy(deep=False)
    for variable in data.variables.values():  # decode_coords="all" moves them to the encoding.
        moved = {key: variable.encoding[key] for key in NOTES if key in variable.encoding}
        variable.attrs = {**moved, **variable.attrs}
    notes = {key: _notes_on(data[key], NOTES) & set(data.variables) - {key} for key in data}
    noted = set().union(*notes.values())
    outlines = set().union(*(_notes_on(data[key], OUTLINES) for key in data))
    members: dict[Hashable, xr.Dataset] = {}
    left = set(data.variables)
    for key in sorted(notes, key=lambda key: key in noted):
        is_term = not grows and key not in outlines and data[key].dtype.kind in "biuf"
        stands_alone = key not in noted or (data[key].ndim > 0 and (key in left or is_term))
        is_label = key in noted or COPIED in data[key].encoding
        if is_label and _native.exists(name := f"{folder}{key}"):
            stands_alone = not _adds_nothing(data.variables[key], name, replaces)
        if stands_alone:
            if "/" in str(key):
                raise ValueError(f"the variable {key!r} has a slash in its name. Rename it")
            members[key] = data[[key, *notes[key] - set(members)]]
            left -= set(members[key].variables)
    if not members:
        raise ValueError("the Dataset has no data variable, and only those become arrays")
    first = next(iter(members))
    members[first] = data[[*members[first].variables, *left]]
    return {
        key: _without_arrays(part, key, () if grows else members, folder)
        for key, part in members.items()
    }


def _without_arrays(
    part: xr.Dataset, key: Hashable, members: Container[Hashable], folder: str
) -> xr.Dataset:
    """A copy of a term that is an array would get out of date, so only a mark is kept of it."""
    terms = set().union(
        *(_named_in(one.attrs, ("formula_terms",)) for one in part.variables.values())
    )
    for term in terms - {key, *part.coords}:
        is_array = term in members or (
            term not in part.variables and _native.exists(f"{folder}{term}")
        )
        if is_array:
            part = part.assign({term: xr.Variable((), np.int8(0), {IS_ARRAY: 1})})
    return part


def _variables_among(field: "_native.Field") -> list[str]:
    """The labels that a Dataset shows, and a DataArray of the array's own values doesn't."""
    attributes, labels, file_attributes, axes, _ = field
    described = attributes, file_attributes, *(own for *_, own in labels.values())
    named = set().union(*(_named_in(one, (*OUTLINES, "coordinates")) for one in described))
    outlines = set().union(*(_named_in(one, OUTLINES) for one in described))
    used = {*axes, *(dim for key in labels if key in outlines for dim in labels[key][0])}
    return [
        key
        for key, (dims, *_) in labels.items()
        if (key not in named and key not in dims and not UNLISTED.search(key))
        or (key not in outlines and not used.issuperset(dims))
    ]


def _coordinate_of(label: Any) -> Coordinate:
    dims, shape, values, attributes = label
    values = numbers_of((values[0], values[1])) if isinstance(values, tuple) else np.asarray(values)
    return Coordinate(tuple(dims), values.reshape(shape), attributes_of(attributes))


def keep_other_variables(old: _native.Handle, new: tuple[Any, ...], saved: Container[Any]) -> None:
    """Gives an array's successor the variables that are stored only as its labels, unless they are
    among those `saved`. `new` is as `add_computed` takes it.
    """
    name, _, shape, dims, _, labels, _ = new
    extents = dict(zip(dims, shape))
    for own_dims, own_shape, *_ in labels.values():
        extents.update(zip(own_dims, own_shape))
    field = old.unstacked_field()
    held = field[1]

    def fits(dim: str, extent: int) -> bool:
        if extents.get(dim, extent) != extent:
            return False
        return dim not in held.keys() & labels.keys() or are_same(
            _coordinate_of(labels[dim]), _coordinate_of(held[dim])
        )

    for key in _variables_among(field):
        if key in saved or _native.exists(name[: name.rfind("/") + 1] + key):
            continue
        if not all(map(fits, *held[key][:2])):
            raise ValueError(
                f"{name!r} also holds the variable {key!r}, which does not fit the new values and "
                f"would be lost. Open both with tarn.open_dataset and save them together, or to "
                f"drop it, save under another name and then remove {name!r}"
            )
        for kept in key, *(held.keys() & set(held[key][0]) - extents.keys()):
            one = _coordinate_of(held[kept])
            values = one.values.ravel().tolist() if one.values.dtype.kind == "U" else held[kept][2]
            labels[kept] = *held[kept][:2], values, native_attributes(one.attributes)
