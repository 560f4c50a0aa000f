"""What the values of other libraries say of their axes, coordinates and meaning."""

import contextlib
import posixpath
import sys
from collections.abc import Callable, Hashable, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tarn._coordinates import Coordinate

# Those that pandas gives to labels that can be compared with a coordinate.
PLAIN_LABELS = ("string", "integer", "floating", "datetime64", "datetime", "timedelta64", "date")


class Source(NamedTuple):
    dims: tuple[Hashable, ...]  # An axis that has no name has its number. () if none says anything.
    attributes: Mapping[str, Any]
    coordinate: Callable[[Hashable], Coordinate | None] = lambda name: None
    is_strict: bool = False  # Otherwise an axis whose name the array lacks goes by position.


def unmasked(value: Any) -> NDArray[Any]:
    """NaN for what is masked, where np.asarray() would give the number that lies under the mask."""
    if isinstance(value, list | tuple) and not all(map(np.isscalar, value)):
        value = [unmasked(item) for item in value]
    given = np.asanyarray(value)
    if np.ma.is_masked(given):
        return np.where(np.ma.getmaskarray(given), np.nan, np.ma.getdata(given))
    return np.asarray(given)


def are_default(dims: Sequence[Hashable]) -> bool:
    return all(dim == f"dim_{axis}" for axis, dim in enumerate(dims))


def source_of(value: Any) -> Source:
    if hasattr(type(value), "_as_source"):
        source: Source = value._as_source()
    elif hasattr(type(value), "iloc"):
        source = _of_pandas(value)
    elif isinstance(getattr(value, "dims", None), tuple):
        source = _of_xarray(value)
    else:
        source = _of_file(value)
    return source._replace(dims=()) if are_default(source.dims) else source


def _of_xarray(value: Any) -> Source:
    def coordinate(name: Hashable) -> Coordinate | None:
        if name not in getattr(value, "coords", ()):
            return None
        one = value.coords[name]
        return Coordinate(one.dims, np.asarray(one), one.attrs)

    return Source(value.dims, getattr(value, "attrs", {}), coordinate, is_strict=True)


def _of_pandas(value: Any) -> Source:
    dims = tuple(index.name or axis for axis, index in enumerate(value.axes))
    labels = {
        dim: Coordinate((dim,), np.asarray(index), {})
        for dim, index in zip(dims, value.axes)
        if index.inferred_type in PLAIN_LABELS and not hasattr(index, "step")  # Not row numbers.
    }
    return Source(dims, value.attrs, labels.get)


def _of_file(variable: Any) -> Source:
    """A variable of netCDF4, h5netcdf, h5py or zarr. Any other value has no dimensions."""
    dims = _dimensions_of(variable)
    attributes = _attributes_of(variable)
    notes = " ".join(str(attributes.get(key, "")) for key in ("coordinates", "grid_mapping"))
    names = (*dims, *notes.split())

    def coordinate(name: Hashable) -> Coordinate | None:
        one = _beside(variable, name) if name in names and isinstance(name, str) else None
        if one is None:
            return None
        own, described = _dimensions_of(one), _attributes_of(one)
        if "not a netCDF variable" in str(described.get("NAME")):
            return None
        values = unmasked(one[...])
        if values.dtype == "S1" and own and own[-1] not in dims:  # Characters make up names.
            values = np.ascontiguousarray(values).view(f"S{values.shape[-1]}")[..., 0]
        if values.dtype.kind in "SO":
            values = np.array([_text(item) for item in values.flat]).reshape(values.shape)
        if not hasattr(one, "set_auto_scale") and values.dtype.kind in "iuf":  # netCDF4 unpacks.
            values = values * described.get("scale_factor", 1) + described.get("add_offset", 0)
        return Coordinate(own[: values.ndim], np.asarray(values), described)

    return Source(dims, attributes, coordinate)


def _text(item: Any) -> Any:
    return item.decode(errors="replace") if isinstance(item, bytes) else item


def _attributes_of(variable: Any) -> dict[str, Any]:
    if hasattr(variable, "ncattrs"):
        return {key: getattr(variable, key) for key in variable.ncattrs()}
    members = {key: getattr(variable, key, None) for key in ("units", "calendar")}
    found = {key: str(value) for key, value in members.items() if value is not None}
    attributes = getattr(variable, "attrs", {})
    for key in attributes:
        with contextlib.suppress(OSError, TypeError):  # h5py can't read every type.
            found[key] = _text(attributes[key])
    return found


def _dimensions_of(variable: Any) -> tuple[Hashable, ...]:
    names: Any
    if hasattr(variable, "make_scale"):
        is_scale = variable.ndim == 1 and _text(variable.attrs.get("CLASS")) == "DIMENSION_SCALE"
        scales = [variable if is_scale else len(dim) and dim[0] for dim in variable.dims]
        names = [
            dim.label or scale and posixpath.basename(scale.name)
            for dim, scale in zip(variable.dims, scales)
        ]
    else:
        names = (
            getattr(variable, "dimensions", None)
            or getattr(getattr(variable, "metadata", None), "dimension_names", None)
            or getattr(variable, "attrs", {}).get("_ARRAY_DIMENSIONS", [])
        )
    is_named = isinstance(names, list | tuple) and any(names)
    return tuple(name or axis for axis, name in enumerate(names)) if is_named else ()


def _beside(variable: Any, name: str) -> Any:
    """The variable of this name in the same group, or in one above. None if there is none."""
    if hasattr(variable, "make_scale"):
        scales = {posixpath.basename(dim[0].name): dim[0] for dim in variable.dims if len(dim)}
        found = scales.get(name, variable.parent.get(name))
        return found if hasattr(found, "make_scale") else None
    if hasattr(variable, "store"):
        # Zarr 2 keeps consolidated metadata in another store than the chunks.
        stores = {key: getattr(variable, key, None) for key in ("store", "chunk_store")}
        options = {key: store for key, store in stores.items() if store is not None}
        path = posixpath.join(posixpath.dirname(variable.path), name)
        try:
            return sys.modules["zarr"].open_array(path=path, mode="r", **options)
        except (KeyError, ValueError, FileNotFoundError):
            return None
    group = getattr(variable, "_grp", getattr(variable, "_parent", None))
    while group is not None and name not in group.variables:
        group = getattr(group, "parent", None)
    return None if group is None else group.variables[name]
