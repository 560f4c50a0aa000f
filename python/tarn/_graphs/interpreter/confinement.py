"""Notices what a node's walls have done to a bundle: its files, its disk and its signals."""

import contextlib
import ctypes
import errno
import os
import signal
import struct
import sys
import time
import traceback
from typing import Any

FILTER = 5  # As in src/node/keeper.hpp.
FOLDERS = "HOME", "TMPDIR", "NUMBA_CACHE_DIR"  # These name the only one that it may write in.
DISK_FAULTS = errno.ENOSPC, errno.EDQUOT
LEAST_FREE_BYTES = 64 << 20  # More than a task can write between two looks.
SECONDS_BETWEEN_LOOKS = 0.005
# These look for files only to find a module or show its source, or for settings that are sent.
LOOKING_FOR_CODE = tuple(
    """importlib _frozen_importlib zipimport linecache pkgutil numba. entrypoints
    pkg_resources dask.config""".split()
)


class Disk:
    """A failed write may go unnoticed, as in `ndarray.tofile`. So a bundle's results don't count if
    it has used its folder while that was short of room.
    """

    def __init__(self) -> None:
        self.folder = os.getcwd()
        self.begin()

    def begin(self) -> None:
        self.began = time.time() - 0.02  # A file system's clock is coarse.
        self.was_short = self.was_opened = self.has_failed = False
        self.look()

    def look(self) -> None:
        room = os.statvfs(self.folder)
        self.was_short |= room.f_bavail * room.f_frsize < LEAST_FREE_BYTES

    def hear(self, event: str, arguments: tuple[Any, ...]) -> None:
        """Of files that could not be made, or have no name. Others show in the folder's times."""
        is_file = event == "open" and isinstance(arguments[0], str) and arguments[0] != os.devnull
        if is_file and arguments[2] & os.O_ACCMODE:
            self.was_opened = True

    def may_have_spoiled(self) -> bool:
        self.look()
        if not self.was_short:
            return self.has_failed and self._was_used()
        return self._was_used() or self.has_failed

    def _was_used(self) -> bool:
        for folder, _, files in os.walk(self.folder):
            for name in "", *files:
                with contextlib.suppress(OSError):
                    self.was_opened |= os.stat(os.path.join(folder, name)).st_ctime >= self.began
        return self.was_opened


class UsedClosedPath(Exception):
    """The argument is that path."""


class Paths:
    """Those that a bundle has tried to read. `glob` and many others take a refusal for absence."""

    def __init__(self) -> None:
        self.tried: set[str] = set()
        self.unreadable: set[str] = set()  # Even for the program.
        self.lost_folder: str | None = None  # The program's, if it can't be entered.
        self.lost: set[str] = set()  # Those that start from there.
        self.has_missed = False  # A module may then have been imported without its files.

    def hear(self, event: str, arguments: tuple[Any, ...]) -> None:
        is_read = event == "open" and not arguments[2] & os.O_ACCMODE
        if not is_read and event not in ("os.scandir", "os.listdir"):
            return
        for frame, _ in traceback.walk_stack(sys._getframe()):
            if str(frame.f_globals.get("__name__")).startswith(LOOKING_FOR_CODE):
                return
            if frame.f_code.co_name == "<module>":
                break
        if not isinstance(arguments[0], int):
            path = os.fsdecode(arguments[0] or ".")
            # `os.open` gives no mode, and doesn't say which folder its path starts from.
            if os.path.isabs(path) or not is_read or arguments[1] is not None:
                if self.lost_folder and not os.path.isabs(path) and os.getcwd() == "/":
                    self.lost.add(os.path.join(self.lost_folder, path))
                else:
                    self.tried.add(os.path.abspath(path))

    def first_closed(self) -> str | None:
        for path in sorted(self.tried - self.unreadable):
            try:
                os.close(os.open(path, os.O_RDONLY | os.O_NONBLOCK))
            except OSError as error:
                if error.errno == errno.EACCES and not path.startswith(("/proc/", "/sys/")):
                    return path
        return min(self.lost - self.unreadable, default=None)


def _forbid_forks() -> None:
    if code := os.pread(FILTER, 4096, 0):
        set_seccomp, filtering = 22, ctypes.c_ulong(2)
        text = ctypes.create_string_buffer(code)
        program = struct.pack("HP", len(code) // 8, ctypes.addressof(text))
        if ctypes.CDLL(None).prctl(set_seccomp, filtering, program) != 0:
            raise OSError("an interpreter could not confine its fork")


class Confinement:
    """An interpreter has one. It calls these in this order, but those for a fork only if it forks."""

    def __init__(self) -> None:
        self._disk, self._paths = Disk(), Paths()
        os.environ.update(dict.fromkeys(FOLDERS, self._disk.folder))
        sys.addaudithook(self._paths.hear)

    def begin_bundle(self) -> None:
        self._paths.tried, self._paths.lost = set(), set()

    def begin_graph(self, folder: str, unreadable: set[str]) -> None:
        """Within its first bundle. The folder is the program's."""
        os.chdir("/")  # In its own folder, a write to a relative path would silently be lost.
        self._paths.lost_folder, self._paths.unreadable = folder, unreadable
        with contextlib.suppress(OSError):
            os.chdir(folder)
            self._paths.lost_folder = None

    def before_fork(self) -> None:
        self._disk.begin()

    def enter_fork(self) -> None:
        _forbid_forks()
        sys.addaudithook(self._disk.hear)

    def while_fork_runs(self) -> None:
        """In its parent, every SECONDS_BETWEEN_LOOKS."""
        self._disk.look()

    def check_bundle(self) -> None:
        """Raises if its tasks' results don't count."""
        if path := self._paths.first_closed():
            raise UsedClosedPath(path)

    def note_failure(self, error: BaseException) -> None:
        self._paths.has_missed = self._paths.first_closed() is not None
        self._disk.has_failed = isinstance(error, OSError) and error.errno in DISK_FAULTS

    def leave_fork(self) -> Any:
        """What its parent must know."""
        return self._disk.was_opened, self._disk.has_failed, self._paths.has_missed

    def after_fork(self, code: int, said: Any) -> None:
        """It has ended with this code, and said what `leave_fork` gave, or None."""
        if code in (-signal.SIGKILL, -signal.SIGTERM):
            os._exit(128 + signal.SIGKILL)
        if code or not said:
            how = signal.strsignal(-code) if code < 0 else f"exit code {code}"
            raise RuntimeError(f"a task ended its Python on a node: {how}")
        self._disk.was_opened, self._disk.has_failed, self._paths.has_missed = said
        if self._disk.may_have_spoiled():
            os._exit(os.EX_IOERR)  # Its worker then leaves the step to other nodes.

    def is_interpreter_spoiled(self) -> bool:
        return self._paths.has_missed
