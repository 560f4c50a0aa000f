"""Finds the program's code that is not installed. Its Python travels with the tasks."""

import collections
import contextlib
import functools
import operator
import os
import sys
import threading
import types
from collections.abc import Callable, Iterator
from importlib.machinery import EXTENSION_SUFFIXES
from typing import Any

import cloudpickle
import numpy as np

from tarn._graphs.interpreter import constants, pickling
from tarn._graphs.interpreter.modules import Library, Modules, compiled_module
from tarn._imported import imported

MODULES_FACTS = "__package__", "__path__", "__file__"
NUMBAS_PARTS = "numba.core.serialize", "_CustomPickled"

# cloudpickle has one registry for all threads. These count those that need each module there.
_by_value = collections.Counter[types.ModuleType]()
_registry_lock = threading.Lock()
# Installed modules whose files were not the program's when a computation last ended.
_replaced: set[str] = set()


def search_paths() -> list[str]:
    return [os.path.abspath(path) for path in sys.path]


def installed_paths() -> tuple[str, ...]:
    """With NumPy's, as `pip install --target` can put packages anywhere."""
    prefixes = tuple(os.path.join(root, "lib", "") for root in (sys.prefix, sys.base_prefix))
    numpys = os.path.dirname(np.__path__[0])
    paths = search_paths()
    return tuple(
        p for p in paths if p.startswith(prefixes) or p.endswith("-packages") or p == numpys
    )


@contextlib.contextmanager
def pickled_by_value(modules: list[types.ModuleType]) -> Iterator[None]:
    with _registry_lock:
        registered = cloudpickle.list_registry_pickle_by_value()
        modules = [one for one in modules if _by_value[one] or one.__name__ not in registered]
        for module in modules:
            cloudpickle.register_pickle_by_value(module)
        _by_value.update(modules)
    try:
        yield
    finally:
        with _registry_lock:
            _by_value.subtract(modules)
            for module in modules:
                if not _by_value[module]:
                    del _by_value[module]
                    cloudpickle.unregister_pickle_by_value(module)


@functools.cache
def _as_first_seen(path: str, inode: str) -> Library:
    with contextlib.suppress(OSError):
        return Library.at(path)
    return Library()


def _libraries(installed: tuple[str, ...]) -> dict[str, Library]:
    """Those that are loaded, but for the system's, Tarn's, and installed ones that are still there."""
    with open("/proc/self/maps", errors="surrogateescape") as maps:
        mapped = [line.rstrip("\n").split(maxsplit=5)[4:] for line in maps if " r-xp " in line]
    lasting = tuple(os.path.realpath(one) + "/" for one in (*installed, f"{sys.base_prefix}/lib"))
    found = {}
    for inode, path in (one for one in mapped if one[0] != "0"):
        is_tarns = os.path.basename(path).startswith(("libtarn", "_native.abi3"))
        if is_tarns or ".so" not in path or path.startswith(("/usr/lib/", "/usr/lib64/")):
            continue
        if path.endswith(" (deleted)"):
            found[path.removesuffix(" (deleted)")] = Library()
        elif not path.startswith(lasting):
            found[path] = _as_first_seen(path, inode)
    return found


class _Recipe:
    """Is unpickled as what its parts make, and only once in a pickle."""

    def __init__(self, make: Callable[..., Any], argument: object, items: Any = None) -> None:
        self._make, self._argument, self._items = make, argument, items

    def __reduce__(self) -> tuple[Any, ...]:
        return self._make, (self._argument,), None, None, self._items and iter(self._items)


class OwnCode:
    """As it is when a computation begins."""

    def __init__(self) -> None:
        self.installed = installed_paths()
        self._replaced = _replaced and imported.replaced(self.installed)
        self.sources: list[types.ModuleType] = []
        self._compiled: dict[str, str] = {}  # Their paths, by name.
        for name, module in list(sys.modules.items()):
            file = str(vars(module).get("__file__")) if type(module) is types.ModuleType else ""
            if file.startswith(self.installed) or not file or name != module.__name__:
                continue
            if file.endswith(".py") and name != "__main__" and pickling.may_keep_state(module):
                self.sources.append(module)
            elif file.endswith(tuple(EXTENSION_SUFFIXES)) and pickling.may_keep_state(module):
                self._compiled[name] = os.path.abspath(file)
        self._loaded = {one.__name__ for one in self.sources}
        # cloudpickle would give a module's functions other globals than its copy of the module.
        self.globals: dict[int, _Recipe] = {}
        self._blanks: dict[int, _Recipe] = {}
        for name in self._loaded | self._folders():
            module = sys.modules[name]
            facts = [(key, vars(module)[key]) for key in MODULES_FACTS if key in vars(module)]
            blank = self._blanks[id(module)] = _Recipe(types.ModuleType, name)
            self.globals[id(vars(module))] = _Recipe(vars, blank, facts)

    def _folders(self) -> set[str]:
        """Packages with no file of their own, which hold such modules."""
        names = [name.split(".") for name in (*self._loaded, *self._compiled)]
        parents = {".".join(one[:k]) for one in names for k in range(1, len(one))}
        return {
            one
            for one in parents & sys.modules.keys()
            if not getattr(sys.modules[one], "__file__", None)
        }

    def description(self) -> Modules:
        libraries = _libraries(self.installed)
        for path in self._compiled.values():
            libraries[path] = libraries.get(os.path.realpath(path), Library())
        names = self._loaded, self._listed(), self._replaced
        return Modules(self.installed, *names, self._compiled, libraries)

    def is_outdated(self) -> bool:
        """Whether tasks may have used a reinstalled module that they were not told of."""
        global _replaced
        _replaced = replaced = imported.replaced(self.installed)
        return not replaced <= self._replaced

    def _listed(self) -> set[str]:
        """What the program could import, and a node may not see."""
        found = set()
        for folder in set(search_paths()).difference(self.installed):
            with contextlib.suppress(OSError):
                for name in os.listdir(folder):
                    is_package = name.isidentifier() and os.path.exists(
                        f"{folder}/{name}/__init__.py"
                    )
                    if is_package or name.endswith((".py", ".so")):
                        found.add(name.partition(".")[0])
        return found

    def reduction_of(self, value: Any) -> tuple[Any, ...] | None:
        """For what would otherwise be pickled by its module's name, or apart from its module."""
        if blank := self._blanks.get(id(value)):
            contents = {key: one for key, one in vars(value).items() if key != "__builtins__"}
            return operator.getitem, ([blank], 0), contents
        if type(value) is types.ModuleType and value.__name__ in self._compiled:
            return compiled_module, (value.__name__, self._compiled[value.__name__])
        if (type(value).__module__, type(value).__name__) == NUMBAS_PARTS:
            # numba would use a pickler of its own, to which no module travels.
            in_program = constants.of_function(value.states.get("py_func"))
            return constants.numbas_parts, (type(value), value.ctor, value.states, in_program)
        home = str(getattr(value, "__module__", None)) if callable(value) else ""
        if home in self._compiled and hasattr(value, "__name__"):
            if getattr(sys.modules[home], value.__name__, None) is value:
                return getattr, (sys.modules[home], value.__name__)
        return None
