"""Tells whether anything but known libraries has run in a fork, and so may have set options."""

import contextlib
import dis
import sys
import threading
import traceback
from collections.abc import Iterator
from types import CodeType, FrameType

from . import NAME_ON_NODES
from .copying import STATELESS

# Their imports read no options but the environment's, and their own.
LIBRARIES = {*STATELESS, "numba", "llvmlite"}
KNOWN = {*STATELESS, *sys.stdlib_module_names, NAME_ON_NODES}
IMPORTERS = "importlib", "_frozen_importlib"
# What a function runs until its first statement that is no import.
IMPORTING = set(
    """COPY_FREE_VARS MAKE_CELL RESUME NOP EXTENDED_ARG LOAD_CONST LOAD_SMALL_INT IMPORT_NAME
    IMPORT_FROM STORE_FAST STORE_DEREF SWAP POP_TOP""".split()
)


def package_of(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__")).partition(".")[0]


def importer() -> FrameType | None:
    """The frame that has asked for the import which is under way."""
    machinery = *IMPORTERS, __package__
    frames = (frame for frame, _ in traceback.walk_stack(sys._getframe()))
    return next((frame for frame in frames if package_of(frame) not in machinery), None)


class Misled(BaseException):
    """A fork has modules that were imported ahead for other code than it has."""


class FirstCode:
    """Watches calls from the start of a fork's tasks, until one is of unknown code."""

    def __init__(self) -> None:
        self._code: CodeType | None = None
        self.expected: object = None  # The `signature` of the code that imports were repeated for.

    def signature(self) -> object:
        return (self._code.co_code, self._code.co_names) if self._code else ()

    def check(self) -> None:
        if self.expected not in (None, self.signature()):
            raise Misled

    def watch(self) -> None:
        sys.setprofile(self._on_call)

    def _on_call(self, frame: FrameType, event: str, _: object) -> None:
        if event != "call" or package_of(frame) in KNOWN:
            return
        # Other packages may help to find modules.
        if not any(package_of(one) in IMPORTERS for one, _ in traceback.walk_stack(frame)):
            self._code = frame.f_code
            sys.setprofile(None)
            self.check()

    @contextlib.contextmanager
    def importing(self) -> Iterator[None]:
        """What a module runs as it loads is part of its import."""
        watcher = sys.getprofile()
        sys.setprofile(None)
        try:
            yield
        finally:
            sys.setprofile(watcher)

    def has_only_imported(self) -> bool:
        """Whether the import that is under way follows nothing but other imports."""
        if self._code is None:  # Other threads are not watched.
            return threading.current_thread() is threading.main_thread()
        if (frame := importer()) is None or frame.f_code is not self._code:
            return False
        run = (one for one in dis.get_instructions(frame.f_code) if one.offset <= frame.f_lasti)
        return all(one.opname in IMPORTING for one in run)


def is_a_librarys(module: str) -> bool:
    """Whether this import gives the same module whatever tasks have set, and changes no other."""
    frame = importer()
    is_for_a_library = frame and package_of(frame) in LIBRARIES - sys.stdlib_module_names
    return module.partition(".")[0] in KNOWN | LIBRARIES or bool(is_for_a_library)


first_code = FirstCode()
