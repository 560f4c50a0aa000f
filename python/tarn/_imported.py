"""Knows which modules' files have been replaced since the program imported them."""

import contextlib
import os
import sys
import time
from importlib.machinery import PathFinder
from typing import Any

Stamp = tuple[int, int] | None  # A size and a time.


def _stamp_of(path: Any) -> Stamp:
    with contextlib.suppress(OSError, TypeError):
        facts = os.stat(path)
        return facts.st_size, facts.st_mtime_ns
    return None


def _start_ns() -> int:
    with open("/proc/self/stat") as file:
        ticks = int(file.read().rpartition(")")[2].split()[19]) + 1
    age = time.clock_gettime(time.CLOCK_BOOTTIME) - ticks / os.sysconf("SC_CLK_TCK")
    return time.time_ns() - int(age * 1e9)


class _Imported:
    """It is asked about each import and reload, and leaves them to the other finders."""

    def __init__(self) -> None:
        self._files: dict[str, tuple[str, Stamp]] = {}
        running = range(_start_ns(), time.time_ns())
        for name, module in list(sys.modules.items()):
            with contextlib.suppress(AttributeError, KeyError):
                stamp = _stamp_of(path := object.__getattribute__(module, "__dict__")["__file__"])
                # Nothing tells whether such a change came before its import.
                self._files[name] = path, (-1, -1) if stamp and stamp[1] in running else stamp

    def find_spec(self, name: str, path: Any = None, target: Any = None) -> None:
        if (spec := PathFinder.find_spec(name, path, target)) and spec.origin:
            self._files[name] = spec.origin, _stamp_of(spec.origin)

    def replaced(self, folders: tuple[str, ...]) -> set[str]:
        """The names of those in these folders, but for Python's own."""
        return {
            name
            for name, (path, stamp) in list(self._files.items())
            if name in sys.modules
            and name.partition(".")[0] not in sys.stdlib_module_names
            and str(path).startswith(folders)
            and _stamp_of(path) != stamp
        }


imported = _Imported()
sys.meta_path.insert(0, imported)
