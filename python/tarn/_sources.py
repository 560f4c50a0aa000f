"""What the values of other libraries say of their axes, coordinates and meaning."""

import contextlib
import posixpath
import sys
from collections.abc import Callable, Hashable, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tarn._coordinates import Coordinate


class Source(NamedTuple):
    dims: tuple[Hashable, ...]  # An axis that has no name has its number. () if none says anything.
    attributes: Mapping[str, Any]
    coordinate: Callable[[Hashable], Coordinate | None] = lambda name: None
    is_strict: bool = False  # Otherwise an axis whose name the array lacks goes by position.
    # Of a table: for each axis, every level of its index. An index that counts rows has none.
    levels: Mapping[Hashable, list[Coordinate]] = {}


def unmasked(value: Any) -> NDArray[Any]:
    """NaN for what is masked, where np.asarray() would give the number that lies under the mask."""
    is_nested = isinstance(value, Sequence) and not isinstance(value, memoryview)
    if is_nested and not all(map(np.isscalar, value)):
        value = [unmasked(item) for item in value]
    if getattr(type(value), "__dask_graph__", None) and value.__dask_graph__() is not None:
        # Its `__array__` would drop the masks of its chunks.
        chunks = value.data if hasattr(value, "dims") else value
        value = chunks.compute() if hasattr(chunks, "compute") else chunks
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
    if not are_default(source.dims):
        return source
    has_labels = any(source.coordinate(dim) is not None for dim in source.dims)
    return source._replace(is_strict=False) if has_labels else source._replace(dims=())


def _of_xarray(value: Any) -> Source:
    def coordinate(name: Hashable) -> Coordinate | None:
        if name not in getattr(value, "coords", ()):
            return None
        one = value.coords[name]
        dims = getattr(one, "dims", (name,))
        index = getattr(value, "indexes", {}).get(name) if dims == (name,) else None
        values = _labels_in(index) if getattr(index, "tz", None) else np.asarray(one)
        encoding = getattr(one, "encoding", {})
        packing = {key: encoding[key] for key in ["scale_factor"] if key in encoding}
        attributes = {**packing, **getattr(one, "attrs", {})}
        return _decoded(Coordinate(dims, values, attributes), value.dims, not packing)

    return Source(value.dims, getattr(value, "attrs", {}), coordinate, is_strict=True)


def _labels_in(index: Any) -> NDArray[Any]:
    if str(index.dtype).startswith(("Int", "UInt", "Float")) and not index.hasnans:  # Else objects.
        return np.asarray(index, str(index.dtype).lower())
    are_objects = index.dtype == object  # As numbers stay once a word among them is dropped.
    if are_objects and index.inferred_type in ("integer", "floating", "mixed-integer-float"):
        return np.array(index.tolist())
    return np.asarray(index.tz_convert(None) if getattr(index, "tz", None) else index)


def _counts_rows(index: Any) -> bool:
    """Whether it is the index that pandas gives by default."""
    is_range = type(index).__name__ == "RangeIndex"
    return is_range and index.name is None and (index.start, index.step) == (0, 1)


def _of_pandas(value: Any) -> Source:
    dims: list[Hashable] = []
    named: dict[Hashable, Coordinate] = {}
    constant: dict[Hashable, Coordinate] = {}
    levels: dict[Hashable, list[Coordinate]] = {}
    for axis, index in enumerate(value.axes):
        every = [index.get_level_values(k) for k in range(index.nlevels)]
        varying = [level for level in every if level.nunique() > 1] or every
        dims.append(varying[0].name or axis if len(varying) == 1 else axis)
        dims[-1] = axis if dims[-1] in dims[:-1] else dims[-1]
        levels[dims[-1]] = []
        for level in [] if _counts_rows(index) else every:
            one = _decoded(Coordinate((dims[-1],), _labels_in(level), {}), dims)
            one = one._replace(is_of_table=True)
            if any(level is other for other in varying):
                levels[dims[-1]].append(one)
                named.setdefault(dims[-1] if len(varying) == 1 else level.name, one)
            else:
                constant[level.name] = one
    return Source(tuple(dims), value.attrs, (constant | named).get, levels=levels)


def _decoded(one: Coordinate, dims: Sequence[Hashable], is_raw: bool = True) -> Coordinate:
    """As an import would hold it, but for missing values. `dims` are those of its variable."""
    values = one.values
    if values.dtype == "S1" and one.dims and one.dims[-1] not in dims:  # Characters make up names.
        values = np.ascontiguousarray(values).view(f"S{values.shape[-1]}")[..., 0]
    if values.dtype.kind in "SUO" and all(isinstance(item, str | bytes) for item in values.flat):
        values = np.array([_text(item) for item in values.flat], str).reshape(values.shape)
    elif (
        is_raw and values.dtype.kind in "iuf" and {"scale_factor", "add_offset"} & {*one.attributes}
    ):
        scale, offset = one.attributes.get("scale_factor", 1), one.attributes.get("add_offset", 0)
        values = (values.astype(float) * scale + offset).reshape(values.shape)
    return Coordinate(one.dims[: values.ndim], np.asarray(values), one.attributes)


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
        stored = np.asanyarray(one[...])
        values = unmasked(stored) if stored.dtype.kind in "iuf" else np.ma.getdata(stored)
        is_raw = not hasattr(one, "set_auto_scale") or not getattr(
            one, "scale", True
        )  # netCDF4 unpacks.
        return _decoded(Coordinate(own, values, described), dims, is_raw)

    return Source(dims, attributes, coordinate)


def _text(item: Any) -> Any:
    if isinstance(item, np.ndarray) and item.dtype.kind in "SO" and item.size == 1:
        item = item.item()
    if not isinstance(item, bytes):
        return item
    try:
        return item.decode()
    except UnicodeDecodeError:
        return item.decode("latin-1")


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
