"""Keeps tasks from code that may differ from their program's."""

import contextlib
import ctypes
import hashlib
import importlib.util
import os
import sys
from typing import Any, NamedTuple

from .first_code import importer, package_of
from .pickling import STATELESS

# They make do without a module that has come by value.
ONLY_ASKING = STATELESS | {"numba"}


class Library(NamedTuple):
    """A compiled file that the program has loaded. It has no facts if it has been replaced since."""

    size_and_time: tuple[int, int] | None = None
    digest: bytes = b""

    @staticmethod
    def at(path: str) -> "Library":
        with open(path, "rb") as file:
            facts = os.fstat(file.fileno())
            digest = hashlib.file_digest(file, "sha256").digest()
        return Library((facts.st_size, facts.st_mtime_ns), digest)

    def is_at(self, path: str) -> bool:
        with contextlib.suppress(OSError):
            facts = os.stat(path)
            is_untouched = self.size_and_time == (facts.st_size, facts.st_mtime_ns)
            return is_untouched or self.digest == Library.at(path).digest
        return False


def compiled_module(name: str, path: str) -> Any:
    """Without its package, which comes by value."""
    if name not in sys.modules:
        spec: Any = importlib.util.spec_from_file_location(name, path)
        sys.modules[name] = importlib.util.module_from_spec(spec)
        spec.loader.exec_module(sys.modules[name])
    return sys.modules[name]


class Modules:
    """The program describes its modules that are not installed. On a node, this finds all modules."""

    def __init__(
        self,
        installed: tuple[str, ...],
        loaded: set[str],
        listed: set[str],
        replaced: set[str],
        compiled: dict[str, str],
        libraries: dict[str, Library],
    ) -> None:
        self._installed, self._loaded, self._listed = installed, loaded, listed
        self._replaced, self._compiled, self._libraries = replaced, compiled, libraries
        self._refused: str | None = None

    def find_spec(self, name: str, *where: Any) -> Any:
        if name in self._replaced:
            self._refused = name
            raise ImportError(self._refusal(name))
        if name in self._compiled:
            return importlib.util.spec_from_file_location(name, self._compiled[name])
        if name.partition(".")[0] in STATELESS:
            return None
        if name not in self._loaded:
            finders = (
                one for one in sys.meta_path if one is not self and hasattr(one, "find_spec")
            )
            spec = next(filter(None, (one.find_spec(name, *where) for one in finders)), None)
            if not spec and name not in self._listed:
                return None
            allowed = *self._installed, os.environ.get("TMPDIR", "\0")  # A task may write code.
            if spec and (not spec.has_location or str(spec.origin).startswith(allowed)):
                return spec
        if not (frame := importer()) or package_of(frame) not in ONLY_ASKING:
            self._refused = name
        raise ImportError(self._refusal(name))

    def _refusal(self, name: str) -> str:
        if name in self._replaced:
            return (
                f"a task uses {name}, whose file has changed since your program began to use it. "
                f"If it has been reinstalled, start your program again"
            )
        # `pickle` imports an object's module from C, so nothing tells it from another import.
        also = ". `pickle` imports it too: for its objects, use `cloudpickle` or `copy.deepcopy`"
        return (
            f"a task imports {name}, which is not installed, and so could differ from your "
            f"program's. Move the import to the top of its file, or install the package"
        ) + (also if name in self._loaded else "")

    def check(self) -> None:
        """After a bundle, whose tasks may have caught a refusal."""
        if name := min(self._replaced & sys.modules.keys(), default=self._refused):
            raise RuntimeError(self._refusal(name))
        for path, library in self._libraries.items():
            find = ctypes.CDLL(None).dlopen
            find.restype = ctypes.c_void_p
            if find(os.fsencode(path), os.RTLD_LAZY | os.RTLD_NOLOAD) and not library.is_at(path):
                raise RuntimeError(
                    f"a task uses {path}, which on a node is not the file that your program has "
                    f"loaded. If it has been rebuilt, start your program again"
                )
