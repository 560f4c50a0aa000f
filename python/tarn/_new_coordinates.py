"""Turns the coordinates of values that are being appended into those that an array stores."""

from collections.abc import Hashable, Mapping
from typing import Any

import xarray as xr

from tarn._coordinates import Coordinate
from tarn._stored_times import as_stored, with_plain_zone


def _in_stored_units(variable: xr.Variable, attributes: Any, name: str, dtype: Any) -> Any:
    if variable.dtype.kind in "mM":
        return as_stored(variable.values, attributes, name, dtype)
    if variable.dtype == object and " since " in str(attributes.get("units")):
        import cftime

        calendar = attributes.get("calendar", "standard")
        own = variable.values.flat[0].calendar
        if own != cftime.datetime(1, 1, 1, calendar=calendar).calendar:
            raise ValueError(f"{name!r} has the calendar {calendar}, and its new times have {own}")
        return cftime.date2num(variable.values, with_plain_zone(attributes["units"]), own)
    return xr.DataArray(variable)


def new_coordinates(
    coordinates: Mapping[Any, Coordinate], dim: Hashable, variables: Mapping[Any, xr.Variable]
) -> dict[str, Any]:
    """Those of the variables that continue an array's coordinates along `dim`, in their units."""
    coords = {}
    for name, own in coordinates.items():
        if dim in own.dims and name in variables:
            # Bounds may leave their units to their coordinate.
            bounded = (c for c in coordinates.values() if c.attributes.get("bounds") == name)
            meaning = {**next(bounded, own).attributes, **own.attributes}
            given = variables[name].to_base_variable().transpose(*own.dims)
            coords[str(name)] = _in_stored_units(given, meaning, str(name), own.values.dtype)
    return coords
