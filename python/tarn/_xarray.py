"""Makes xarray's datasets of arrays, which are read as a file's variables are."""

import contextlib
import copy
import re
import uuid
import warnings
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
import xarray as xr
from numpy.typing import NDArray
from xarray.backends import BackendArray
from xarray.core import indexing

from tarn import _native
from tarn._array import Array, Reference, open
from tarn._attributes import attributes_of, numbers_of
from tarn._engine_cache import checksum_of_values
from tarn._errors import Error
from tarn._lazy import MOST_IMPLICIT_BYTES
from tarn._past_reads import note_outdated
from tarn._stored_times import refuse_missing_dates, with_plain_zone
from tarn._transactions import as_chunk, at_one_instant, is_called_for_chunk

SCHEME = "tarn://"  # With it, xarray does not look for a file of that name when it makes chunks.
# An array's values are decoded already, whatever its attributes say.
ENCODING = ("scale_factor", "add_offset", "_FillValue", "missing_value", "_Unsigned")
MEANING = ("units", "calendar", "positive", "grid_mapping_name")
# The unit of a coordinate's datetime64, in which xarray integrates, unless that is nanoseconds.
RESOLUTION = "datetime64_unit"
# In the encoding of a variable that was stored as a label: the checksum of what that held.
COPIED = "tarn_label_checksum"
# It marks a label that only says that a formula's term is an array. See src/files/labels/view.cpp.
IS_ARRAY = "tarn:is_array"
# These part the names in the attribute `coordinates`, which so can't list a name that has one.
UNLISTED = re.compile(r"[\s,]")


def _within(part: Any, length: int) -> Any:
    """Picks from any longer axis what `part` does from one of this length."""
    if not isinstance(part, slice):
        return np.arange(length)[part]
    rows = range(length)[part]
    return slice(rows.start, None if rows.stop < 0 else rows.stop, rows.step) if rows else slice(0)


class FileLikeArray(BackendArray):
    def __init__(self, array: Array, shape: Sequence[int]) -> None:
        self.array = array
        self.shape = tuple(shape)  # The array's first axis may stand for several of these.
        self.dtype = array.dtype
        # Dask names tasks after this object's pickle, which does not change with the values.
        self.opening = uuid.uuid4().hex
        self.is_for_cftime = False
        self.opened_as = array.name, len(array)

    def __getstate__(self) -> dict[str, Any]:
        self.array._note_reads_elsewhere()
        return vars(self) | {"array": Reference(self.array)}  # This keeps its own length.

    def _with_handle(self, work: Callable[[], Any]) -> Any:
        """The handle ends when the program extends the array, or opens it longer."""
        try:
            return self._noting_age(work)
        except Error:
            longer: Any = copy.copy(Reference(self.array))
            if type(longer) is not Array or len(longer) == len(self.array):
                raise
        self.array = longer
        return self._noting_age(work)

    def _noting_age(self, work: Callable[[], Any]) -> Any:
        """A newer handle hides from a replacement that these are not all the array's values."""
        if (self.array.name, len(self.array)) != self.opened_as:
            note_outdated(self.opened_as[0])
        return work()

    def note_read(self) -> None:
        self._with_handle(
            lambda: _native.note_read(_native.Expression.of_array(self.array._handle))
        )

    def __getitem__(self, key: indexing.ExplicitIndexer) -> Any:
        with as_chunk() if is_called_for_chunk() else contextlib.nullcontext():
            values = at_one_instant(lambda: self._with_handle(lambda: self._read(key)))
        if self.is_for_cftime and np.isnan(values).any():
            refuse_missing_dates(self.array.name)
        if values.nbytes > MOST_IMPLICIT_BYTES:
            warnings.warn(
                f"{values.nbytes >> 20} MiB of {self.array.name!r} came into Python. To compute on "
                f"the cluster instead, open it with tarn.open_dataset()"
            )
        return values

    def _read(self, key: indexing.ExplicitIndexer) -> Any:
        # Not through xarray's adapter, whose older versions get some reversed slices wrong.
        parts = key.tuple
        if len(self.shape) > self.array.ndim:
            if not isinstance(key, indexing.VectorizedIndexer):
                return self._read_stacked(parts)
            support = indexing.IndexingSupport.OUTER
            return indexing.explicit_indexing_adapter(key, self.shape, support, self._read_stacked)
        if len(self.array) != self.shape[0]:  # It had grown when it was unpickled.
            parts = _within(parts[0], self.shape[0]), *parts[1:]
        if isinstance(key, indexing.VectorizedIndexer):
            if all(isinstance(part, np.ndarray) for part in parts):
                return np.asarray(self.array._read(parts))
            support = indexing.IndexingSupport.OUTER
            return indexing.explicit_indexing_adapter(key, self.shape, support, self._read_outer)
        return self._read_outer(parts)

    def _read_stacked(self, parts: tuple[Any, ...]) -> NDArray[Any]:
        count = len(self.shape) - self.array.ndim + 1
        axes = [np.arange(extent)[part] for part, extent in zip(parts, self.shape[:count])]
        rows = np.arange(len(self.array)).reshape(self.shape[:count])
        rows = rows[np.ix_(*map(np.atleast_1d, axes))]
        values = self._read_outer((rows.ravel(), *parts[count:]))
        return values.reshape(*(axis.size for axis in axes if axis.ndim), *values.shape[1:])

    def _read_outer(self, parts: tuple[Any, ...]) -> NDArray[Any]:
        """Each part indexes its own axis, where NumPy would broadcast arrays together."""
        if not any(isinstance(part, np.ndarray) for part in parts):
            return np.asarray(self.array._read(parts))
        axes = [
            np.arange(*part.indices(extent)) if isinstance(part, slice) else np.atleast_1d(part)
            for part, extent in zip(parts, (len(self.array), *self.array.shape[1:]), strict=True)
        ]
        dropped = tuple(axis for axis, part in enumerate(parts) if np.isscalar(part))
        return np.asarray(self.array._read(np.ix_(*axes))).squeeze(dropped)


def _undecoded(array: Array) -> tuple[xr.Dataset, FileLikeArray]:
    variable_name = array._variable_name
    attributes, labels, file_attributes, axes, extents = array._handle.unstacked_field()
    stored = FileLikeArray(array, extents)
    block = (1,) * (len(axes) - array.ndim) + array.block
    variables = {
        name: xr.Variable(dims, numbers_of(values).reshape(shape), attributes_of(attrs))
        for name, (dims, shape, values, attrs) in labels.items()
    }
    if variable_name in variables:
        raise Error(f"{array.name!r} has the same name as one of its coordinates. Rename it")
    variables[variable_name] = xr.Variable(
        axes,
        indexing.LazilyIndexedArray(stored),
        {key: value for key, value in attributes_of(attributes).items() if key not in ENCODING},
        {"preferred_chunks": dict(zip(axes, block, strict=True))},
    )
    for variable in variables.values():
        if isinstance(units := variable.attrs.get("units"), str):
            variable.attrs["units"] = with_plain_zone(units)
    dataset = xr.Dataset(variables, attrs=attributes_of(file_attributes))
    return dataset.set_coords([name for name in labels if UNLISTED.search(name)]), stored


def _in_own_resolution(dates: xr.Variable, numbers: xr.Variable) -> xr.Variable:
    unit = dates.attrs.pop(RESOLUTION)
    if not hasattr(xr, "coders") or "units" not in dates.encoding:  # It has only nanoseconds.
        return dates
    meaning = {key: dates.encoding[key] for key in ("units", "calendar") if key in dates.encoding}
    coder = xr.coders.CFDatetimeCoder(time_unit=unit)
    values = coder.decode(xr.Variable(numbers.dims, numbers.values, meaning)).values
    return xr.Variable(dates.dims, values, dates.attrs, dates.encoding)


def _decoded(array: Array, **options: Any) -> xr.Dataset:
    numbers, stored = _undecoded(array)
    dataset: xr.Dataset = xr.decode_cf(numbers, **options)
    for name in [name for name, one in dataset.variables.items() if RESOLUTION in one.attrs]:
        if options.get("decode_times", True) is True and not options.get("use_cftime"):
            dataset[name] = _in_own_resolution(dataset.variables[name], numbers.variables[name])
    for name, variable in dataset.variables.items():
        if variable.dtype != object or numbers[name].dtype.kind != "f":
            continue
        if name == array._variable_name:
            stored.is_for_cftime = True
        elif np.isnan(numbers[name].values).any():
            refuse_missing_dates(str(name))
    return dataset


def check_shared_attributes(parts: list[xr.Dataset]) -> None:
    """A merge compares only the numbers of coordinates, and not what they mean."""
    seen: dict[tuple[Any, str], Any] = {}
    for part in parts:
        for name, variable in part.variables.items():
            is_mapping = "grid_mapping_name" in variable.attrs
            for key, value in variable.attrs.items():
                if key in MEANING or (is_mapping and not isinstance(value, str)):
                    first = seen.setdefault((name, key), value)
                    if str(first) != str(value):
                        raise Error(
                            f"the arrays differ in the {key} of {name!r}: {first} and {value}. "
                            f"Open them one at a time"
                        )


def members_of(name: str) -> list[Array]:
    """Opens the array of this name, or else those directly under it."""
    name = name.removeprefix(SCHEME)
    folder, _, tag = name.rpartition("/")
    if not tag.startswith("@"):
        folder, tag = name.removesuffix("/"), ""

    def listed() -> list[str]:
        return [
            one for one in _native.selected(f"{folder}/{tag}") if one.rpartition("/")[0] == folder
        ]

    while not _native.exists(name) and (members := listed()):
        arrays = [open(one) for one in members]
        # A save may have replaced them meanwhile, so that only some are new.
        if listed() == members and all(_native.name_of(one._handle.id) for one in arrays[:-1]):
            return arrays
    return [open(name)]


def checksum_of(variable: xr.Variable) -> int:
    return checksum_of_values(variable.values)


def merged(arrays: list[Array], **options: Any) -> xr.Dataset:
    # Each is decoded first, as the same numbers may be different times.
    parts = [_decoded(one, **options) for one in arrays]
    # An array stands for any copy of it that another has among its labels.
    names = {one._variable_name for one in arrays}
    parts = [
        part.drop_vars(names.intersection(part.data_vars) - {one._variable_name})
        for one, part in zip(arrays, parts)
    ]
    for one, part in zip(arrays, parts):
        for key in part.data_vars.keys() - {one._variable_name}:
            part.variables[key].encoding[COPIED] = checksum_of(part.variables[key])
    check_shared_attributes(parts)
    return xr.merge(parts, compat="equals", join="exact", combine_attrs="drop_conflicts")
