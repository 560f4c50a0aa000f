"""Compares the coordinates of appended values with those that were too large for an array to keep."""

from typing import Any

from tarn import _native
from tarn._alignment import is_labelled
from tarn._attributes import native_numbers
from tarn._sources import source_of


def check_digests(handle: _native.Handle, value: Any) -> None:
    if not is_labelled(value):
        return
    for key, lines in handle.field()[2].items():
        if key.startswith(_native.digest_prefix):
            units, *dims = lines[4:]
            _check(handle, value, key.removeprefix(_native.digest_prefix), units, dims)


def _check(handle: _native.Handle, value: Any, name: str, units: str, dims: list[str]) -> None:
    if isinstance(value, list | tuple):
        for item in filter(is_labelled, value):
            _check(handle, item, name, units, dims)
        return
    given = source_of(value).coordinate(name)
    if given is None or given.values.dtype.kind not in "iufU":
        return
    values, order = given.values, [str(dim) for dim in given.dims]
    if sorted(order) == sorted(dims):
        values, order = values.transpose([order.index(dim) for dim in dims]), dims
    units = str(given.attributes.get("units", units))
    native = values.ravel().tolist() if values.dtype.kind == "U" else native_numbers(values)
    handle.check_digest(name, order, values.shape, native, units)
