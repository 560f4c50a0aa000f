"""Knows which modules' files have been replaced since the program imported them."""

import collections
import contextlib
import dis
import itertools
import os
import resource
import sys
import time
import types
from collections.abc import Iterator
from importlib.machinery import PathFinder, SourceFileLoader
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


def _codes_in(code: types.CodeType) -> Iterator[types.CodeType]:
    yield code
    for one in code.co_consts:
        if isinstance(one, types.CodeType):
            yield from _codes_in(one)


def _could_come_from(space: dict[str, Any], path: str) -> bool:
    """Whether the file has a module's functions, and the constants that only one line sets."""
    try:
        code: Any = SourceFileLoader(space["__name__"], path).get_code(space["__name__"])
    except (OSError, SyntaxError, ValueError):
        return False
    codes, values = set(_codes_in(code)), list(space.values())
    values += [part for one in values if type(one) is type for part in vars(one).values()]
    own = [one.__code__ for one in values if type(one) is types.FunctionType]
    steps = list(dis.get_instructions(code))
    stores = collections.Counter(step.argval for step in steps if step.opname.startswith("STORE_"))
    return all(one in codes for one in own if one.co_filename == path) and all(
        isinstance(found := space.get(store.argval, load.argval), type(load.argval))
        and found == load.argval
        for load, store in itertools.pairwise(steps)
        if (load.opname, store.opname) == ("LOAD_CONST", "STORE_NAME")
        and stores[store.argval] == 1
        and not store.is_jump_target
    )


class _Imported:
    """It is asked about each import and reload, and leaves them to the other finders."""

    def __init__(self) -> None:
        self._files: dict[str, tuple[str, Stamp]] = {}
        self._doubtful: dict[str, dict[str, Any]] = {}  # Their globals.
        # A shell may have installed packages and then become Python, which keeps its start.
        was_a_parent = resource.getrusage(resource.RUSAGE_CHILDREN).ru_minflt > 0
        running = range(_start_ns(), time.time_ns())
        for name, module in list(sys.modules.items()):
            with contextlib.suppress(AttributeError, KeyError, OSError, TypeError):
                space = object.__getattribute__(module, "__dict__")
                self._files[name] = (path := space["__file__"]), _stamp_of(path)
                # Installers may set a file's time, and a new link to it changes the other.
                if (facts := os.stat(path)).st_mtime_ns in running and not was_a_parent:
                    self._files[name] = path, (-1, -1)
                elif facts.st_ctime_ns in running and path.endswith(".py"):
                    self._doubtful[name] = dict(space)

    def find_spec(self, name: str, path: Any = None, target: Any = None) -> None:
        if (spec := PathFinder.find_spec(name, path, target)) and spec.origin:
            self._files[name] = spec.origin, _stamp_of(spec.origin)
            self._doubtful.pop(name, None)

    def replaced(self, folders: tuple[str, ...]) -> set[str]:
        """The names of those in these folders, but for Python's own."""
        for name, space in list(self._doubtful.items()):
            if not _could_come_from(space, space["__file__"]):
                self._files[name] = space["__file__"], (-1, -1)
            self._doubtful.pop(name, None)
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
