"""Reads indexers that are on the cluster, such as `argmax`'s, as xarray can only index by NumPy's."""

import functools
from collections.abc import Callable, Mapping
from typing import Any

import xarray as xr

from tarn._lazy import LazyArray, read_together


def _replaced(key: Any, replace: Callable[[LazyArray], Any]) -> Any:
    if isinstance(key, LazyArray):
        return replace(key)
    if isinstance(key, xr.DataArray | xr.Variable):
        # To ask for `data` would read a variable of a file.
        values = (key.variable if isinstance(key, xr.DataArray) else key)._data
        return key.copy(deep=False, data=replace(values)) if isinstance(values, LazyArray) else key
    if type(key) is tuple:
        return tuple(_replaced(part, replace) for part in key)
    if isinstance(key, slice):
        return slice(*_replaced((key.start, key.stop, key.step), replace))
    if isinstance(key, Mapping):
        return {name: _replaced(part, replace) for name, part in key.items()}
    return key


def _known(key: Any) -> Any:
    """All its parts are read once, from one snapshot, so each variable gets the same places."""
    computed: list[LazyArray] = []

    def note(values: LazyArray) -> LazyArray:
        values.check_size()
        computed.append(values)
        return values

    _replaced(key, note)
    if not computed:
        return key
    results = iter(read_together(computed))
    return _replaced(key, lambda _: next(results))


def _selecting(method: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(method)
    def wrapper(self: Any, /, *arguments: Any, **options: Any) -> Any:
        arguments, options = _known((arguments, options))
        return method(self, *arguments, **options)

    return wrapper


def _subscripting(method: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(method)
    def wrapper(self: Any, key: Any, *value: Any) -> Any:
        return method(self, _known(key), *value)

    return wrapper


def wrap_indexing() -> None:
    """Indexers that have no values on the cluster behave as before."""
    for kind in xr.Dataset, xr.DataArray:
        for name in "isel", "sel":
            setattr(kind, name, _selecting(getattr(kind, name)))
    for name in "__getitem__", "__setitem__":
        setattr(xr.Variable, name, _subscripting(getattr(xr.Variable, name)))
