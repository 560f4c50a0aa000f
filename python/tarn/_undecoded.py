"""Refuses values that are still as a file stores them: packed, or with codes for missing."""

from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from tarn._alignment import is_labelled
from tarn._description import Description
from tarn._sources import source_of
from tarn._stored_times import check_same_scale, scale_in

DEFAULT_FILL = 9.969209968386869e36  # What NetCDF has in floats that were never written.


def check_decoded(array: Description, value: Any, values: NDArray[Any]) -> None:
    """An array may be meant for the codes if it has the attribute too, or integers and no units."""
    for attributes in _attributes_in(value):
        check_same_scale(attributes, array.attrs, array.name)
        if scale_in(attributes) and (values == -(2**63)).any():
            raise ValueError(
                "the values have xarray's code for a missing time. Give them as xarray decodes them"
            )
    for key in _unapplied(value, values):
        if key not in array.attrs and (array.dtype.kind == "f" or "units" in array.attrs):
            raise ValueError(
                f"the values' {key} has yet to be applied, and {array.name!r} holds decoded "
                f"values. Read them with netCDF4 or xarray. To store them as they are, give "
                f"np.asarray(values)"
            )


def _attributes_in(value: Any) -> Iterator[Mapping[str, Any]]:
    """Those of each part of `value` that has units."""
    if isinstance(value, list | tuple) and is_labelled(value):
        for item in value:
            yield from _attributes_in(item)
    elif is_labelled(value) and "units" in (attributes := source_of(value).attributes):
        yield attributes


def _unapplied(value: Any, values: NDArray[Any]) -> Iterator[str]:
    """The attributes of `value` that would change its `values`."""
    if not is_labelled(value):
        return
    if isinstance(value, list | tuple):
        for k, item in enumerate(value):
            yield from _unapplied(item, values[k, ...])
        return
    source = source_of(value)
    attributes = dict(source.attributes)
    fill = getattr(value, "fill_value", None) if "_ARRAY_DIMENSIONS" in attributes else None
    if fill:  # 0 is Zarr's default.
        attributes.setdefault("_FillValue", fill)
    is_of_netcdf4 = hasattr(type(value), "set_auto_scale")
    if not (is_of_netcdf4 and value.scale):
        for key, neutral in ("scale_factor", 1), ("add_offset", 0):
            if (_numbers(attributes.get(key)) != neutral).any():
                yield key
        if str(attributes.get("_Unsigned")).lower() == "true" and (values < 0).any():
            yield "_Unsigned"
    if not (is_of_netcdf4 and value.mask):
        if (
            not source.is_strict
        ):  # xarray leaves these alone, and keeps limits that it has unpacked.
            attributes.setdefault("_FillValue", DEFAULT_FILL)
            yield from _limits_passed(attributes, values)
        for key in "_FillValue", "missing_value":
            codes = _numbers(attributes.get(key))
            if values.dtype.kind == "f":
                with np.errstate(over="ignore"):
                    codes = codes.astype(values.dtype)
            if any((values == code).any() for code in codes):
                yield key


def _limits_passed(attributes: dict[str, Any], values: NDArray[Any]) -> Iterator[str]:
    for key in "valid_range", "valid_min", "valid_max":
        limits = _numbers(attributes.get(key))
        if limits.size and key != "valid_max" and (values < limits[0]).any():
            yield key
        if limits.size and key != "valid_min" and (values > limits[-1]).any():
            yield key


def _numbers(attribute: Any) -> NDArray[Any]:
    items = np.ravel(attribute)
    return items if items.dtype.kind in "iuf" else np.empty(0)
