"""Notices what a node's walls have done to a bundle: its files, its disk and its signals.

The watcher (src/node/watcher) sees the paths and the refused calls, and tells the worker itself.
"""

import contextlib
import ctypes
import errno
import itertools
import os
import signal
import struct
import sys
import tempfile
import traceback
from collections.abc import Iterable
from typing import Any

from . import NAME_ON_NODES, world

FILTER = 5  # As in src/node/keeper.hpp.
FOLDERS = "TMPDIR", "NUMBA_CACHE_DIR"  # These lie in the worker's.
WORKERS_FOLDER = os.getcwd() if __package__ == NAME_ON_NODES else ""
DISK_FAULTS = errno.ENOSPC, errno.EDQUOT
LEAST_FREE_BYTES = 64 << 20  # More than a task can write between two looks.
SECONDS_BETWEEN_LOOKS = 0.005
# These look for files, programs or sockets only to find code, fonts or facts about the machine, or
# for settings that are sent. They make do without.
PROBING = tuple(
    f"{name}."
    for name in """importlib._bootstrap _frozen_importlib importlib.metadata importlib_metadata
    zipimport pkgutil.extend_path traceback warnings inspect numba entrypoints pkg_resources
    dask.config ctypes.util platform uuid numpy.testing urllib3.util.connection
    matplotlib.font_manager matplotlib._get_config_or_cache_dir
    _tarn_interpreter.warming._surroundings _tarn_interpreter.confinement""".split()
)


class Disk:
    """A failed write may go unnoticed, as in `ndarray.tofile`. So a bundle's results don't count if
    it has used its folder while that was short of room.
    """

    def __init__(self, folder: str) -> None:
        self.folder = folder
        self._at_first = self._times()
        self.was_opened = self.has_failed = False
        self.was_short = not os.path.isdir(folder)
        self.look()

    def look(self) -> None:
        room = os.statvfs(WORKERS_FOLDER)
        self.was_short |= room.f_bavail * room.f_frsize < LEAST_FREE_BYTES

    def hear(self, event: str, arguments: tuple[Any, ...]) -> None:
        """Of files that could not be made, or have no name. Others show in the folder's times."""
        is_file = event == "open" and isinstance(arguments[0], str) and arguments[0] != os.devnull
        if event == "tempfile.mkdtemp" or (is_file and arguments[2] & os.O_ACCMODE):
            self.was_opened = True

    def may_have_spoiled(self) -> bool:
        self.look()
        if not self.was_short:
            return self.has_failed and self._was_used()
        return self._was_used() or self.has_failed

    def _was_used(self) -> bool:
        return self.was_opened or self._times() != self._at_first

    def _times(self) -> object:
        with contextlib.suppress(OSError):
            return os.stat(self.folder).st_ctime_ns, _files_in(self.folder)
        return None


def look_at(path: str) -> None:
    """Has the file compared with the program's, whoever asks."""
    with contextlib.suppress(OSError):
        os.close(os.open(path, os.O_RDONLY))


def _is_harmless_probe() -> bool:
    for frame, _ in traceback.walk_stack(sys._getframe(1)):
        code, space = frame.f_code, frame.f_globals
        if code is look_at.__code__ or id(space) in world.here.spaces:
            break
        if f"{space.get('__name__')}.{code.co_name}.".startswith(PROBING):
            return True
        if code.co_name == "<module>":
            break
    return False


def _look_at_library(event: str, arguments: tuple[Any, ...]) -> None:
    """The watcher doesn't see what the C library's loader opens, or fails to."""
    if event == "ctypes.dlopen" and arguments[0]:
        name, folders = os.fsdecode(arguments[0]), os.environ.get("LD_LIBRARY_PATH", "").split(":")
        for path in [name] if "/" in name else [f"{one}/{name}" for one in folders if one]:
            look_at(path)


def _files_in(folder: str) -> dict[str, object]:
    """Each is after its own folder."""
    found: dict[str, object] = {}
    for parent, folders, files in os.walk(folder):
        found |= {os.path.join(parent, name): None for name in folders}
        for path in (os.path.join(parent, name) for name in files):
            found[path] = (facts := os.stat(path)).st_ino, facts.st_size, facts.st_ctime_ns
    return found


class Folder:
    """The temporary folder, for one fork. It has only what the imports of its parent put there."""

    def __init__(self, path: str) -> None:
        self.path, self._files = path, _files_in(path)

    def tidy(self) -> bool:
        """Leaves it as the fork has found it. Gives whether that could be done."""
        with contextlib.suppress(OSError):
            for path, facts in reversed(_files_in(self.path).items()):
                if path not in self._files:
                    (os.unlink if facts else os.rmdir)(path)
            return os.path.isdir(self.path) and _files_in(self.path) == self._files
        return False


class Watched(ctypes.Structure):
    """As `Graph` in src/node/watcher/paths.cpp."""

    _fields_ = [
        ("is_harmless_probe", ctypes.CFUNCTYPE(ctypes.c_int)),
        *((name, ctypes.c_char_p) for name in ("own", "home", "lost_folder")),
        ("installed", ctypes.POINTER(ctypes.c_char_p)),
        ("programs_temporary", ctypes.POINTER(ctypes.c_char_p)),
    ]


def _folders_in_c(folders: Iterable[str]) -> Any:
    paths = [os.fsencode(os.path.abspath(one)) for one in folders]
    return (ctypes.c_char_p * (len(paths) + 1))(*paths)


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
        self._folders = (f"{WORKERS_FOLDER}/tmp-{os.getpid()}-{k}" for k in itertools.count())
        self._folder = ""
        self.is_tidy = False  # Otherwise the root takes a new folder, and a warm copy must end.
        self._disk: Disk  # Of the latest fork.
        os.environ.update(dict.fromkeys(FOLDERS, WORKERS_FOLDER))
        sys.addaudithook(_look_at_library)

    def end_graph(self) -> None:
        """In the root, once the copies that served it have ended."""
        ctypes.CDLL(None).tarn_end_graph()

    def begin_graph(
        self, folder: str, home: str, temporary: Iterable[str], installed: Iterable[str]
    ) -> None:
        """In each copy that serves it. The folders are the program's."""
        os.chdir("/")  # In its own folder, a write to a relative path would silently be lost.
        lost: bytes | None = os.fsencode(folder)
        with contextlib.suppress(OSError):
            os.chdir(folder)
            lost = None
        watched = Watched(
            ctypes.CFUNCTYPE(ctypes.c_int)(_is_harmless_probe),
            *map(os.fsencode, (self._disk.folder, home)),
            lost,
            _folders_in_c(installed),
            _folders_in_c(temporary),
        )
        ctypes.CDLL(None).tarn_watch_graph(ctypes.byref(watched))
        self._watched = watched

    def before_fork(self) -> Folder:
        if not self.is_tidy:
            self._folder, self.is_tidy = next(self._folders), True
            with contextlib.suppress(OSError):  # The disk is full, and any use of it is void.
                os.mkdir(self._folder)
        self._disk = Disk(self._folder)
        return Folder(self._folder)

    def enter_fork(self, has_forks: bool) -> None:
        os.environ["TMPDIR"] = tempfile.tempdir = self._folder
        if not has_forks:
            _forbid_forks()
            sys.addaudithook(self._disk.hear)

    def while_fork_runs(self) -> None:
        """In its parent, every SECONDS_BETWEEN_LOOKS."""
        self._disk.look()

    def note_failure(self, error: BaseException) -> None:
        self._disk.has_failed = isinstance(error, OSError) and error.errno in DISK_FAULTS

    def leave_fork(self) -> Any:
        """What its parent must know."""
        return self._disk.was_opened, self._disk.has_failed

    def after_fork(self, code: int, said: Any) -> None:
        """It has ended with this code, and said what `leave_fork` gave, or None."""
        if code in (-signal.SIGKILL, -signal.SIGTERM):
            os._exit(128 + signal.SIGKILL)
        if code or not said:
            how = signal.strsignal(-code) if code < 0 else f"exit code {code}"
            if code == -signal.SIGSYS:
                how = "it made a system call that confinement refuses"
            raise RuntimeError(f"a task ended its Python on a node: {how}")
        self._disk.was_opened, self._disk.has_failed = said
        if self._disk.may_have_spoiled():
            os._exit(os.EX_IOERR)  # Its worker then leaves the step to other nodes.
