"""Adds one of xarray's objects to the end of an array."""

import warnings
from collections.abc import Hashable
from typing import Any

import numpy as np
import xarray as xr

from tarn import _native
from tarn._agreement import is_nearly_same
from tarn._appending import additions
from tarn._array import Array
from tarn._chunking import fill
from tarn._coordinates import Coordinate
from tarn._digests import check_digests
from tarn._fitting import fitted
from tarn._lazy import is_dasks
from tarn._new_coordinates import new_coordinates
from tarn._staging import hidden_arrays
from tarn._stored_times import scale_in
from tarn._undecoded import check_decoded
from tarn._xarray import ENCODING


def _can_stream(array: Array, values: xr.DataArray) -> bool:
    """Times, and values that may not be decoded, are judged by their elements."""
    is_plain = not scale_in(values.attrs) and values.attrs.keys().isdisjoint(ENCODING)
    has_numbers = values.dtype.kind in "biuf" and values.size > 0
    return is_dasks(values.data) and is_plain and has_numbers and {*values.dims} == {*array.dims}


def _stream(
    array: Array, values: xr.DataArray, coords: dict[str, Any], reads: _native.ReadSet
) -> Array:
    """The chunks go to a hidden array, which the nodes copy as they extend this one."""
    outline = values.copy(deep=False, data=np.broadcast_to(np.zeros((), array.dtype), values.shape))
    check_decoded(array, outline, outline.data)
    _, more = additions(array, outline, outline.data, coords)
    check_digests(array._handle, outline)
    dtype = array._value_type
    chunks = values.data.map_blocks(fitted, dtype, array.name, True, dtype=dtype)
    with hidden_arrays([chunks], fill) as (hidden,):
        return array._extended(values.shape, hidden._handle, more, reads)


def _with_fixed_labels(array: Array, dataset: xr.Dataset, key: Hashable) -> xr.DataArray:
    """Makes the projection, a formula's terms and the like its coordinates, so that they are
    compared. Those that a DataArray can't hold are compared here.
    """
    values, coordinates = dataset[key], array._coordinates()
    for name, given in dataset.drop_vars(key).variables.items():
        if (own := coordinates.get(name)) is None:
            warnings.warn(f"the coordinate {name!r} is not kept, as {array.name!r} lacks it")
        elif name in values.coords or array.dims[0] in own.dims:
            continue
        elif {*given.dims} <= {*values.dims}:
            values = values.assign_coords({name: given})
        elif {*given.dims} != {*own.dims} or not is_nearly_same(
            Coordinate(own.dims, given.transpose(*own.dims).values, given.attrs), own
        ):
            raise ValueError(f"the values have another coordinate {name!r} than {array.name!r}")
    return values


def append_to(
    array: Array, dataset: xr.Dataset, key: Hashable, dim: Hashable, reads: _native.ReadSet
) -> Array:
    """The dataset's other variables are the labels of `key`."""
    if array.dims[0] != dim:
        raise ValueError(f"{array.name!r} can grow only along {array.dims[0]!r}, its first axis")
    coords = new_coordinates(array._coordinates(), dim, dataset.variables)
    values = _with_fixed_labels(array, dataset, key)
    if _can_stream(array, values):
        return _stream(array, values.transpose(*array.dims), coords, reads)
    return array._append(values.compute(), coords, reads)
