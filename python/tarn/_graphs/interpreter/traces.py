"""Notices whether a bundle's tasks change anything that an installed package holds.

Such a change ends with the bundle's fork. That matters if it has a stream of random numbers, as a
package could keep a draw as a constant, which would then differ between bundles.
"""

import array
import contextlib
import gc
import sys
import types
import weakref
import zlib
from collections.abc import Iterator
from typing import Any

from .pickling import CACHED, STATELESS

# What their own objects hold changes with mere use, and is no task's data.
OPAQUE = frozenset("_abc _weakrefset logging llvmlite numba random".split())
KEPT_BY_PYTHON = {"__annotations__", "__builtins__", "__slotnames__", "__warningregistry__"}
LEAVES = frozenset([bool, int, float, complex, str, bytes, type(None), types.CodeType, weakref.ref])


def _package_of(name: object) -> str:
    return str(name).partition(".")[0]


def _is_watched(package: str) -> bool:
    return not (package in STATELESS or package in OPAQUE or package in sys.stdlib_module_names)


def _values_in(space: Any) -> list[Any]:
    """Of a module or class. Imports may add modules to it."""
    items = [one for one in list(space.items()) if one[0] not in KEPT_BY_PYTHON]
    return [value for _, value in items if not issubclass(type(value), types.ModuleType)]


def _held_by(value: Any) -> list[Any]:
    kind = type(value)
    if kind is dict:
        return [*value, *value.values()]
    if kind in (list, tuple):
        return list(value)
    if kind is types.FunctionType:
        return [value.__closure__, value.__defaults__, value.__kwdefaults__, vars(value)]
    if issubclass(kind, type):
        is_watched = _is_watched(_package_of(getattr(value, "__module__", "builtins")))
        return [*value.__bases__, *_values_in(vars(value))] if is_watched else []
    package = _package_of(kind.__module__)
    if package in OPAQUE or issubclass(kind, (types.ModuleType, types.FrameType)):
        return []
    if package in ("pandas", "xarray"):  # Merely to read from their objects fills their caches.
        return _data_of(value)
    with contextlib.suppress(Exception):  # Python makes it at its first use.
        object.__getattribute__(value, "__dict__")
    held = gc.get_referents(value)
    if issubclass(kind, sys.modules["numpy"].ndarray) and value.dtype == object:
        held += value.flat
    return sorted(held, key=id) if kind is CACHED else held  # A hit changes its order.


def _data_of(value: Any) -> list[Any]:
    """The way to the arrays within an object of pandas or xarray."""
    if type(value).__name__.endswith("Block"):
        return [value.values]
    for name in "_mgr", "blocks", "_variable", "_variables", "_data":
        with contextlib.suppress(AttributeError):
            part = object.__getattribute__(value, name)
            return [part] if part is object.__getattribute__(value, name) else []
    return []


def _checksum(value: Any) -> int:
    numpy = sys.modules["numpy"]
    if issubclass(type(value), (bytearray, array.array)):
        return zlib.crc32(value)
    if not issubclass(type(value), numpy.ndarray) or value.dtype.hasobject:
        return 0
    if getattr(value, "mode", None) == "r":  # A mapped file may be far too large to read.
        return 0
    return zlib.crc32(numpy.asarray(value).ravel("K").view("u1"))


class Holdings:
    """All that can be reached from these modules' globals. It keeps that, so no id is reused."""

    def __init__(self, modules: dict[str, Any]) -> None:
        spaces = (getattr(one, "__dict__", None) for one in list(sys.modules.values()))
        self._seen: dict[int, object] = {id(one): one for one in spaces}
        self._shapes = {name: self._shape_of(one) for name, one in modules.items()}

    def _shape_of(self, module: Any) -> list[int]:
        shape, waiting = list[int](), _values_in(vars(module))
        while waiting:
            shape.append(id(value := waiting.pop()))
            if id(value) not in self._seen:
                self._seen[id(value)] = value
                if type(value) not in LEAVES:
                    held = _held_by(value)
                    shape += len(held), _checksum(value)
                    waiting += held
        return shape

    def changed_since(self, earlier: "Holdings") -> str | None:
        """One such module."""
        shapes = earlier._shapes.items()
        return next((name for name, one in shapes if self._shapes.get(name) != one), None)


class Traces:
    def __init__(self) -> None:
        self._preloaded: set[str] = set()
        self._first: Holdings | None = None
        self._changed: str | None = None

    def begin_graph(self) -> None:
        self._preloaded = set(map(_package_of, sys.modules))

    def _holdings(self) -> Holdings:
        return Holdings(
            {
                name: module
                for name, module in list(sys.modules.items())
                if isinstance(module, types.ModuleType)
                and (package := _package_of(name)) not in self._preloaded
                and _is_watched(package)
            }
        )

    def watch(self) -> None:
        """In a fork, from now on."""
        self._first = self._first or self._holdings()

    def changed_module(self) -> str | None:
        if self._first and not self._changed:
            self._changed = self._holdings().changed_since(self._first)
        return self._changed

    def end(self) -> None:
        self._first = None

    @contextlib.contextmanager
    def importing(self) -> Iterator[None]:
        """What an import does is no trace of a task's."""
        self.changed_module()
        was_watching, self._first = bool(self._first), None
        try:
            yield
        finally:
            if was_watching:
                self.watch()


traces = Traces()
