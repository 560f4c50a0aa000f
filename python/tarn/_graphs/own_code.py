"""Finds the program's code that is not installed. Its Python travels with the tasks."""

import bisect
import collections
import contextlib
import functools
import os
import sys
import types
from importlib.machinery import EXTENSION_SUFFIXES
from typing import Any

import cloudpickle
import numpy as np

from tarn._graphs.interpreter.copying import may_keep_state, space_of
from tarn._graphs.interpreter.libraries import Library, is_installed, loaded
from tarn._graphs.interpreter.modules import Modules
from tarn._imported import imported

FOLDERS_OF_PACKAGES = "/site-packages", "/dist-packages"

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
        p for p in paths if p.startswith(prefixes) or p.endswith(FOLDERS_OF_PACKAGES) or p == numpys
    )


@functools.cache
def _as_first_seen(path: str, inode: str) -> Library:
    with contextlib.suppress(OSError):
        return Library.at(path)
    return Library()


def _libraries(installed: tuple[str, ...]) -> dict[str, Library]:
    """Those that are loaded, but for installed ones that are still there. Each goes by the path that
    it was loaded from, and by its name if the loader could find another by that.
    """
    with open("/proc/self/maps", errors="surrogateescape") as maps:
        mapped = [line.rstrip("\n").split(maxsplit=5) for line in maps]
    starts = [int(one[0].partition("-")[0], 16) for one in mapped]
    found, all = {}, loaded()
    names = collections.Counter(os.path.basename(path) for path in all)
    for path, address in all.items():
        inode, file = [*mapped[bisect.bisect(starts, address) - 1], ""][4:6]
        if file.endswith(" (deleted)") and not file.startswith(("/usr/lib/", "/usr/lib64/")):
            found[path] = Library()
        elif not is_installed(path, installed):
            found[path] = _as_first_seen(file, inode)
            if (name := os.path.basename(path)).startswith("lib") and names[name] == 1:
                found[name] = found[path]
    return found


class OwnCode:
    """As it is when a computation begins."""

    def __init__(self) -> None:
        self.installed = installed_paths()
        self._replaced = _replaced and imported.replaced(self.installed)
        self._compiled: dict[str, str] = {}  # Their paths, by name.
        # A package may have asked to be sent as the program's own modules are.
        asked = tuple(f"{name}." for name in cloudpickle.list_registry_pickle_by_value())
        inside = tuple(os.path.join(one, "") for one in self.installed)
        own, everything = {id(sys.modules["__main__"])}, dict(sys.modules)
        for name, module in everything.items():
            file = str(space_of(module).get("__file__"))
            if file.startswith(inside) and not f"{name}.".startswith(asked):
                continue
            is_module = issubclass(type(module), types.ModuleType)
            if (
                not is_module
                or type(module).__name__ == "_LazyModule"
                or not may_keep_state(module)
            ):
                continue
            if file.endswith((".py", ".pyc")):
                own.add(id(module))
            elif file.endswith(tuple(EXTENSION_SUFFIXES)) and name == module.__name__:
                self._compiled[name] = os.path.abspath(file)
        # The modules that travel. An import puts its module last as it ends.
        self.modules = {name: one for name, one in everything.items() if id(one) in own}
        self.modules |= {name: everything[name] for name in self._folders(everything)}
        self.modules["__main__"] = self.modules.pop("__main__")

    def _folders(self, everything: dict[str, Any]) -> set[str]:
        """Packages with no file of their own, which hold such modules."""
        names = [name.split(".") for name in (*self.modules, *self._compiled)]
        parents = {".".join(one[:k]) for one in names for k in range(1, len(one))}
        return {
            k for k in parents & everything.keys() if not space_of(everything[k]).get("__file__")
        }

    def description(self) -> Modules:
        libraries = _libraries(self.installed)
        names = set(self.modules), self._listed(), self._replaced
        return Modules(self.installed, *names, self._compiled, libraries)

    def is_outdated(self) -> bool:
        """Whether tasks may have used a reinstalled module that they were not told of."""
        global _replaced
        _replaced = replaced = imported.replaced(self.installed)
        return not replaced <= self._replaced

    def _listed(self) -> dict[str, str]:
        """The files of what the program could import, and a node may not see."""
        folders = [("", one) for one in search_paths() if one not in self.installed]
        for name, module in self.modules.items():
            folders += [(f"{name}.", one) for one in space_of(module).get("__path__", ())]
        found: dict[str, str] = {}
        for package, folder in folders:
            with contextlib.suppress(OSError):
                for name in os.listdir(folder):
                    path = f"{folder}/{name}" + "/__init__.py" * name.isidentifier()
                    if path.endswith((".py", ".so")) and os.path.exists(path):
                        found.setdefault(package + name.partition(".")[0], path)
        return {name: path for name, path in found.items() if name not in self.modules}

    def reduction_of(self, value: Any) -> tuple[Any, ...] | None:
        """For a compiled module's function, which may have no way to be pickled."""
        home = str(getattr(value, "__module__", None)) if callable(value) else ""
        if home in self._compiled and hasattr(value, "__name__"):
            if getattr(sys.modules[home], value.__name__, None) is value:
                return getattr, (sys.modules[home], value.__name__)
        return None
