"""Keeps tasks from code that may differ from their program's."""

import importlib.util
import os
import sys
from typing import Any

from . import world
from .confinement import look_at
from .copying import STATELESS
from .libraries import Library, is_installed, loaded


class Modules:
    """The program describes its modules that are not installed. On a node, this finds all modules."""

    def __init__(
        self,
        installed: tuple[str, ...],
        loaded: set[str],
        listed: dict[str, str],
        replaced: set[str],
        compiled: dict[str, str],
        libraries: dict[str, Library],
    ) -> None:
        self._installed, self._loaded, self._listed = installed, loaded, listed
        self._replaced, self._compiled, self._libraries = replaced, compiled, libraries
        self._checked: set[str] = set()  # Libraries, in this process or before it was forked.
        self._refused: str | None = None
        self.lacks_world = False  # A plain bundle has asked for a module of the program's.

    def find_spec(self, name: str, *where: Any) -> Any:
        if name in self._replaced:
            self._refused = name
            raise ImportError(self._refusal(name))
        if name in self._loaded and not world.here.modules:
            self.lacks_world = True
            raise ImportError(name)
        if name in self._compiled:
            return importlib.util.spec_from_file_location(name, self._compiled[name])
        if name.partition(".")[0] in STATELESS:
            return None
        finders = (one for one in sys.meta_path if one is not self and hasattr(one, "find_spec"))
        spec = next(filter(None, (one.find_spec(name, *where) for one in finders)), None)
        path = str(spec.origin) if spec and spec.has_location else self._listed.get(name)
        if path and not path.startswith(self._installed):
            look_at(path)
        return spec

    def _refusal(self, name: str) -> str:
        return (
            f"a task uses {name}, whose file has changed since your program began to use it. "
            f"If it has been reinstalled, start your program again"
        )

    def check(self) -> None:
        """After a bundle, whose tasks may have caught a refusal."""
        if name := min(self._replaced & sys.modules.keys(), default=self._refused):
            raise RuntimeError(self._refusal(name))
        for path in loaded().keys() - self._checked:
            # The loader may have found another file of that name.
            library = self._libraries.get(path) or self._libraries.get(os.path.basename(path))
            if library and not library.is_at(path):
                raise RuntimeError(
                    f"a task uses {path}, which on a node is not the file that your program has "
                    f"loaded. If it has been rebuilt, start your program again"
                )
            if not library and not is_installed(path, self._installed):
                look_at(path)
            self._checked.add(path)
