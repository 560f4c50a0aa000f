"""Adds one of xarray's objects to the end of an array."""

from collections.abc import Hashable
from typing import Any

import xarray as xr

from tarn._array import Array
from tarn._stored_times import as_stored


def _in_stored_units(variable: xr.Variable, attributes: Any, name: str) -> Any:
    if variable.dtype.kind in "mM":
        return as_stored(variable.values, attributes, name)
    if variable.dtype == object and " since " in str(attributes.get("units")):
        import cftime

        calendar = attributes.get("calendar", "standard")
        own = variable.values.flat[0].calendar
        if own != cftime.datetime(1, 1, 1, calendar=calendar).calendar:
            raise ValueError(f"{name!r} has the calendar {calendar}, and its new times have {own}")
        return xr.coding.times.encode_cf_datetime(variable.values, attributes["units"], own)[0]
    return xr.DataArray(variable)


def append_to(array: Array, dataset: xr.Dataset, key: Hashable, dim: Hashable) -> Array:
    """The dataset's other variables are the labels of `key`."""
    if array.dims[0] != dim:
        raise ValueError(f"{array.name!r} can grow only along {array.dims[0]!r}, its first axis")
    coordinates, coords = array._coordinates(), {}
    for name, own in coordinates.items():
        if dim in own.dims and name in dataset.variables:
            # Bounds may leave their units to their coordinate.
            bounded = (c for c in coordinates.values() if c.attributes.get("bounds") == name)
            meaning = {**next(bounded, own).attributes, **own.attributes}
            given = dataset.variables[name].to_base_variable().transpose(*own.dims)
            coords[str(name)] = _in_stored_units(given, meaning, str(name))
    return array.append(dataset[key].compute(), coords)
