"""Forks of the program that can change nothing outside themselves."""

import contextlib
import ctypes
import fcntl
import gc
import mmap
import os
import pickle
import queue
import select
import signal
import stat
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import dask

from tarn import _native
from tarn._graphs.interpreter.libraries import loaded
from tarn._graphs.interpreter.warming import suit_to_confinement

C = ctypes.PyDLL(None)
PR_SET_PDEATHSIG = CLOSE_ON_EXEC = 1
MAP_FIXED = 0x10
MOST_COPIED_BYTES = 1 << 20
SECONDS_BETWEEN_LOOKS = 0.05
THREAD_SETTERS = [
    *(f"{a}openblas_set_num_threads{b}" for a in ("", "scipy_") for b in ("", "64_")),
    *("MKL_Set_Num_Threads", "omp_set_num_threads"),
]


def _release_descriptors(kept: tuple[int, ...]) -> None:
    """Files may still be read, each from its own position. All else becomes /dev/null."""
    for number in set(map(int, os.listdir("/proc/self/fd"))).difference(kept):
        with contextlib.suppress(OSError):
            mode = os.fstat(number).st_mode
            is_read = fcntl.fcntl(number, fcntl.F_GETFL) & os.O_ACCMODE != os.O_WRONLY
            position = os.lseek(number, 0, os.SEEK_CUR) if stat.S_ISREG(mode) and is_read else None
            new = os.open(os.devnull, os.O_RDWR)
            try:
                if position is not None:
                    os.dup2(file := os.open(f"/proc/self/fd/{number}", os.O_RDONLY), new)
                    os.close(file)
                    os.lseek(new, position, os.SEEK_SET)
            finally:
                os.dup2(new, number)
                os.close(new)


class Fork:
    """It waits to be asked, and gives what `work` returns for that."""

    def __init__(self, work: Callable[[Any], object]) -> None:
        # The question is in memory, so that to give it never waits for the fork.
        self._question = C.memfd_create(b"tarn-witness", CLOSE_ON_EXEC)  # conda's `os` lacks it.
        (asking, self._asking), (self._answers, answers) = os.pipe(), os.pipe()
        parent, own = os.getpid(), threading.get_native_id()
        others = {one.native_id or own for one in threading.enumerate()} - {own}
        mask = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        if child := _native.fork_program(list(others)):
            self._child = child
            os.close(asking)
            os.close(answers)
            signal.pthread_sigmask(signal.SIG_SETMASK, mask)
            return
        try:
            gc.freeze()
            C.prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
            sys.settrace(None)
            sys.setprofile(None)
            _release_descriptors((self._question, asking, answers))
            if os.getppid() == parent and os.read(asking, 1):
                with open(self._question, "rb") as file:
                    file.seek(0)
                    question = pickle.load(file)
                with open(answers, "wb") as file:
                    pickle.dump(work(question), file)
                signal.pause()  # Its number must stay its own until it is killed.
        finally:
            os._exit(0)

    def _progress(self) -> object:
        with contextlib.suppress(OSError), open(f"/proc/{self._child}/stat") as file:
            state, *facts = file.read().rpartition(")")[2].split()
            with open(f"/proc/{self._child}/status") as status:
                wakings = [line for line in status if line.startswith("voluntary")]
            return time.monotonic() if state in "RD" else (facts[10:12], wakings)
        return None

    def ask(self, question: object, most_seconds: float, most_idle_seconds: float) -> Any:
        """None if it has failed. A fork may wait for a thread or a lock that it has lost."""
        with contextlib.suppress(OSError, EOFError, pickle.UnpicklingError):
            with open(self._question, "wb", closefd=False) as file:
                pickle.dump(question, file, 5)
            os.write(self._asking, b"?")
            (poll := select.poll()).register(self._answers, select.POLLIN)
            began = moved = time.monotonic()
            progress = None
            while not poll.poll(1000 * SECONDS_BETWEEN_LOOKS):
                now = time.monotonic()
                moved = moved if progress == (progress := self._progress()) else now
                if now - began > most_seconds or now - moved > most_idle_seconds:
                    return None
            with open(self._answers, "rb", closefd=False) as answer:
                return pickle.load(answer)
        return None

    def __enter__(self) -> "Fork":
        return self

    def __exit__(self, *_: object) -> None:
        if self._child > 0:
            with contextlib.suppress(OSError):
                os.kill(self._child, signal.SIGKILL)
                os.waitpid(self._child, 0)
        for number in self._question, self._asking, self._answers:
            os.close(number)


def _unshare_memory() -> None:
    """Small mappings, such as a lock's, become copies. A write to any other ends the process."""
    with open("/proc/self/maps", "rb") as maps:
        shared = [one[0] for one in map(bytes.split, maps) if one[1] in (b"rw-s", b"rwxs")]
    for first, end in ([int(one, 16) for one in span.split(b"-")] for span in shared):
        place = ctypes.c_void_p(first), ctypes.c_size_t(end - first)
        C.mprotect(*place, mmap.PROT_READ)
        if end - first <= MOST_COPIED_BYTES:
            with open("/proc/self/mem", "rb", 0) as memory, contextlib.suppress(OSError):
                copy = os.pread(memory.fileno(), end - first, first)
                flags = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | MAP_FIXED
                C.mmap(*place, mmap.PROT_READ | mmap.PROT_WRITE, flags, -1, ctypes.c_long(0))
                ctypes.memmove(first, copy, len(copy))


def revive() -> None:
    """In a Fork. Frees the locks of the threads that it has lost, and lets pools start others."""
    gc.unfreeze()
    locks = type(threading.Lock()), type(threading.RLock())
    for one in gc.get_objects():
        if type(one) in locks:
            one._at_fork_reinit()
        elif type(one) is threading.Condition:
            vars(one)["_waiters"].clear()
        elif issubclass(type(one), ThreadPoolExecutor):
            one._threads, one._work_queue = set(), queue.SimpleQueue()
            one._idle_semaphore = threading.Semaphore(0)


def confine(folder: str) -> None:
    """In a Fork. It is then as a task is: with one thread to compute, and a new temporary folder."""
    _unshare_memory()
    os.makedirs(folder, 0o700)
    os.environ["TMPDIR"] = tempfile.tempdir = folder
    if not _native.confine_fork(folder):
        raise OSError("this system can't confine a process")
    signal.pthread_sigmask(signal.SIG_SETMASK, ())
    for path in loaded():
        if any(name in os.path.basename(path) for name in ("openblas", "blas.so", "mkl_rt", "omp")):
            library = ctypes.CDLL(path)
            for name in THREAD_SETTERS:
                if hasattr(library, name):
                    library[name](1)
    for name in "multiprocessing.context", "numba.core.cpu_options":
        if name in sys.modules:
            suit_to_confinement(sys.modules[name])
    if getattr(sys.modules.get("numba.np.ufunc.parallel"), "_is_initialized", False):
        sys.modules["numba"].set_num_threads(1)
    dask.config.config["scheduler"] = "sync"
