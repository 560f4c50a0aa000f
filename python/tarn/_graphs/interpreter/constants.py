"""Describes the globals that an import, or numba's compiling, may turn into constants."""

import enum
import sys
import types
import zlib
from collections.abc import Callable, Iterator
from typing import Any

from .copying import may_keep_state, names_in

SCALARS = bool, int, float, complex, str, bytes
OPTIONS_OF_STATELESS = "dask.config", "pandas._config.config", "xarray.core.options"


def _is_name(key: object) -> bool:
    return type(key) in SCALARS and not str(key).startswith("__")


def described(
    value: Any, depth: int = 0, other: Callable[[Any], object] = lambda _: None
) -> object:
    """Numbers, text and arrays count, also within containers and objects down to `depth`. `other`
    describes the rest.
    """
    kind, numpy = type(value), sys.modules.get("numpy")
    if numpy and hasattr(numpy, "generic") and issubclass(kind, (numpy.ndarray, numpy.generic)):
        if getattr(value, "_mmap", None) is not None:  # It may be far too large to read.
            return str(value.filename), value.offset, value.shape
        array = numpy.ascontiguousarray(value)
        return array.shape, array.dtype.hasobject or zlib.crc32(array.ravel().view("u1"))
    if kind in SCALARS:
        return value if value == value else "nan"
    if issubclass(kind, enum.Enum):
        return value.name
    if issubclass(kind, tuple):
        return [described(one, depth, other) for one in value]
    if not depth or kind in (types.ModuleType, types.FunctionType):
        return other(value)
    if kind in (list, set):
        return [described(one, depth - 1, other) for one in value]
    try:
        items = list(
            (value if kind is dict else object.__getattribute__(value, "__dict__")).items()
        )
    except (AttributeError, TypeError):
        return other(value)
    found = ((key, described(one, depth - 1, other)) for key, one in items if _is_name(key))
    return {key: one for key, one in found if one is not None}


def _identity(value: object) -> int | None:
    """An import adds its module to its package afterwards."""
    return None if issubclass(type(value), types.ModuleType) else id(value)


def of_libraries() -> dict[str, object]:
    """Their options. Only this process and its forks can compare them."""
    return {
        name: described(object.__getattribute__(module, "__dict__"), 4, _identity)
        for name in OPTIONS_OF_STATELESS
        if issubclass(type(module := sys.modules.get(name)), types.ModuleType)
    }


def _reached(value: Any, names: list[str], seen: set[object]) -> Iterator[object]:
    """numba follows a function's names into modules and other functions."""
    if type(value).__module__.startswith("numba."):
        value = getattr(getattr(value, "_dispatcher", value), "py_func", None)
    if type(value) is types.FunctionType:
        names, space = sorted(names_in(value.__code__)[1]), value.__globals__
        place: object = value
    elif issubclass(type(value), types.ModuleType):
        space, place = vars(value), (value, *names)
    else:
        yield described(value, 0)
        return
    is_numbas = str(space.get("__name__")).partition(".")[0] == "numba"
    if place not in seen and may_keep_state(value) and not is_numbas:
        seen.add(place)
        for name in names:
            yield from _reached(space.get(name), names, seen)


def of_function(function: Any) -> object:
    return [one for one in _reached(function, [], set()) if one is not None]
