"""Hands each bundle to a process in which it can neither meet nor leave others' state.

The root runs no task, and imports only PRELOADED. A graph's plain bundles run in one copy of it.
Each other bundle gets a fork of a second, warm copy, or of the root if warming has spoiled that.
"""

import base64
import contextlib
import ctypes
import gc
import importlib
import os
import pickle
import select
import signal
import sys
import traceback
import warnings
from collections.abc import Callable
from typing import Any, BinaryIO, NamedTuple, NoReturn

from . import bundles, world
from .bundles import graph
from .chance import chance
from .channel import worker
from .confinement import SECONDS_BETWEEN_LOOKS, Confinement
from .first_code import Misled
from .pickling import pack
from .warming import Lessons, Notes, Warmth, imports

# The root imports the first two, and each of the others once a graph has needed it.
PRELOADED = """numpy.random cloudpickle dask dask.array pandas xarray flox numba scipy.fft
    scipy.interpolate scipy.linalg scipy.ndimage scipy.optimize scipy.signal scipy.sparse
    scipy.special scipy.stats numba.np.arraymath numba.np.npyimpl numba.typed""".split()
MOST_WARM_COPIES = 4  # For a graph. The last repeats only the imports that suit every bundle.
ENDS_TO_PASS_ON = 128 + signal.SIGKILL, os.EX_IOERR  # The worker reads these exit codes.

confinement: Confinement = None  # type: ignore[assignment]


class Outcome(NamedTuple):
    failure: bytes = b""
    is_declined: bool = False  # The bundle must run in another process.
    is_misled: bool = False  # A new warm copy may be that.
    lessons: Lessons = Lessons()
    needed: list[str] = []  # Of PRELOADED.


def described(error: BaseException, running: list[Any]) -> bytes:
    """As tarn._graphs.running reads it."""
    stack = traceback.extract_tb(error.__traceback__)
    frames = [(one.filename, one.lineno, one.name) for one in stack if one.filename != "<string>"]
    try:
        whole = bytes(pack(error, bytearray, world.ResultCopier()))
    except Exception:
        whole = b""
    summary = f"{type(error).__name__}: {error}"[:10_000]
    said = whole if len(whole) < 100_000 else b"", summary, repr(running[-1:])[1:-1], frames[-20:]
    return b"<python %s>" % base64.b64encode(pickle.dumps(said))


class Copy:
    """A fork of this process, which answers each bundle with `serve`."""

    pipes: list[BinaryIO] = []  # All that this process holds.

    def __init__(self, serve: Callable[[bytes], Outcome], has_forks: bool = False) -> None:
        self._has_forks = has_forks
        down, up = os.pipe(), os.pipe()
        ctypes.CDLL(None).malloc_trim(0)  # The copy would duplicate each free page that it used.
        self._folder = confinement.before_fork()
        with warnings.catch_warnings(action="ignore"):
            self._child = os.fork()
        (reading, unused), (other, writing) = (up, down) if self._child else (down, up)
        os.close(unused)
        os.close(other)
        self._in, self._out = open(reading, "rb"), open(writing, "wb")
        while not self._child and Copy.pipes:
            Copy.pipes.pop().close()
        Copy.pipes += self._in, self._out
        if not self._child:
            try:
                self._answer_all(serve)
            except BaseException:
                traceback.print_exc()
            os._exit(1)

    def _say(self, message: object) -> None:
        pickle.dump(message, self._out)
        self._out.flush()

    def _answer_all(self, serve: Callable[[bytes], Outcome]) -> NoReturn:
        gc.freeze()
        confinement.enter_fork(self._has_forks)
        while self._in.peek(1):
            outcome = serve(pickle.load(self._in))
            self._say((tuple(outcome), confinement.leave_fork()))
        os._exit(0)

    def run(self, code: bytes) -> Outcome:
        try:
            self._say(code)
            while not select.select([self._in], [], [], SECONDS_BETWEEN_LOOKS)[0]:
                confinement.while_fork_runs()
            outcome, said = pickle.load(self._in)
        except (BrokenPipeError, EOFError, pickle.UnpicklingError):
            if (ending := self.end()) in ENDS_TO_PASS_ON and self._has_forks:
                os._exit(ending)
            confinement.after_fork(ending, None)
            raise
        confinement.after_fork(0, said)
        return Outcome(*outcome)

    def end(self) -> int:
        """Gives its exit code."""
        if self._in.closed:
            return 0
        for pipe in self._in, self._out:
            Copy.pipes.remove(pipe)
            with contextlib.suppress(BrokenPipeError):
                pipe.close()
        code = os.waitstatus_to_exitcode(os.waitpid(self._child, 0)[1])
        confinement.is_tidy &= self._folder.tidy()
        return code


class Root:
    """Its methods that serve a bundle run in its copies."""

    def __init__(self) -> None:
        self._common = self._description = b""
        self._plain: Copy | None = None
        self._warm: Copy | None = None
        self._warmth: Warmth | None = None  # In that copy.
        self._is_cold, self._misled = False, 0
        self._wanted, self._unloaded = set(PRELOADED[:2]), list(PRELOADED)

    def run(self, common: bytes, code: bytes) -> bytes:
        """Gives the bundle's failure, if any."""
        if common != self._common:
            self._end_copies()
            confinement.end_graph()
            _, paths, environment, self._description = pickle.loads(common)
            if not self._common:
                sys.path[:] = paths
                os.environ.update(environment)
            self._common, self._is_cold, self._misled = common, False, 0
        try:
            outcome = self._hand_over(code)
        except Exception as error:
            outcome = Outcome(described(error, []))
        self._wanted.update(outcome.needed)
        if outcome.failure:
            self._end_copies()
        return outcome.failure

    def _end_copies(self, is_warm_kept: bool = False) -> None:
        if self._plain:
            self._plain.end()
            self._plain = None
        if self._warm and not is_warm_kept:
            self._warm.end()
            self._warm = None

    def _hand_over(self, code: bytes) -> Outcome:
        while not code[0]:
            if not self._plain:
                self._preload(code)
                self._plain = Copy(lambda code: self._serve_here(code, False))
            if not (outcome := self._plain.run(code)).is_declined:
                return outcome
            if not outcome.needed:
                break
            self._wanted.update(outcome.needed)
            self._end_copies(is_warm_kept=True)
        self._end_copies(is_warm_kept=True)  # The plain one may hold much memory.
        if not self._warm:
            self._preload(code)
        while not self._is_cold:
            self._warm = self._warm or Copy(self._serve_warm, has_forks=True)
            if not (outcome := self._warm.run(code)).is_declined:
                return outcome
            self._end_copies()
            self._is_cold = not outcome.is_misled
            self._misled += outcome.is_misled
        return self._run_alone(code)

    def _preload(self, code: bytes) -> None:
        """What a copy imports is lost with its graph."""
        for name in [one for one in self._unloaded if one in self._wanted or one.encode() in code]:
            self._unloaded.remove(name)
            # NumPy warns of disabling what this processor lacks. A copy will report any error.
            with contextlib.suppress(Exception), warnings.catch_warnings(action="ignore"):
                importlib.import_module(name)

    def _run_alone(self, code: bytes) -> Outcome:
        fork = Copy(lambda code: self._serve_here(code, True))
        try:
            return fork.run(code)
        finally:
            fork.end()

    def _begin_graph(self) -> None:
        if not graph.modules:
            graph.begin(self._description, confinement.begin_graph)

    def _serve_here(self, code: bytes, is_alone: bool) -> Outcome:
        running: list[Any] = []
        imports.for_root = [] if is_alone else self._unloaded
        imports.may_note_any = self._misled + 1 < MOST_WARM_COPIES
        try:
            self._begin_graph()
            notes = Notes() if is_alone else None
            bundles.run(code, running, is_alone)
        except Misled:
            return Outcome(is_declined=True, is_misled=True)
        except BaseException as error:
            if isinstance(error, bundles.NotPlain) or imports.left_to_root:
                return Outcome(is_declined=True, needed=imports.left_to_root)
            imports.for_root = []
            confinement.note_failure(error)
            return Outcome(described(error, running))
        if not notes:  # A library may have caught the exception.
            return Outcome(is_declined=bool(imports.left_to_root), needed=imports.left_to_root)
        needed = [name for name in self._unloaded if name in sys.modules]
        return Outcome(lessons=notes.lessons(), needed=needed)

    def _serve_warm(self, code: bytes) -> Outcome:
        try:
            self._begin_graph()
            self._warmth = self._warmth or Warmth()
            if not confinement.is_tidy or not self._warmth.prepare():
                return Outcome(is_declined=True)
        except BaseException:  # A fork of the root meets it too, if it matters.
            return Outcome(is_declined=True)
        try:
            outcome = self._run_alone(code)
        except Exception as error:
            return Outcome(described(error, []))
        self._warmth.lessons = outcome.lessons
        return outcome


def serve() -> NoReturn:
    global confinement
    worker.connect()
    chance.take_over()
    imports.take_over()
    gc.set_threshold(50_000)  # Imports make many objects, and no garbage.
    confinement, root = Confinement(), Root()
    while True:
        common, code = worker.receive(worker.number()), worker.receive(worker.number())
        worker.finish(root.run(common, code))
