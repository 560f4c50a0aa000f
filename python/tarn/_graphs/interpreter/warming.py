"""Does once for a graph what each of its forks would do anew: imports, and numba's compiling."""

import contextlib
import gc
import importlib
import os
import pickle
import signal
import sys
import threading
import traceback
import types
from collections.abc import Callable
from importlib.machinery import ExtensionFileLoader, SourceFileLoader
from typing import Any, NamedTuple

from . import constants
from .bundles import NotPlain, graph, load_world
from .chance import chance
from .confinement import WORKERS_FOLDER
from .first_code import first_code, is_a_librarys
from .leftovers import leftovers

# A function's address and type, and its constants with the call that compiles it.
Compiled = tuple[int, str, bytes]


class Lessons(NamedTuple):
    modules: list[str] = []
    compiled: list[Compiled] = []
    # If the imports may change other modules, they are only for bundles that begin with this code.
    only_for: object = None


def suit_to_confinement(module: Any) -> None:
    if module.__name__ == "multiprocessing.context":
        # A ThreadPool and numba need these. Their own kind is a file that no task may make.
        module.BaseContext.Lock = lambda _: threading.Lock()
        module.BaseContext.RLock = lambda _: threading.RLock()
    elif module.__name__ == "matplotlib" and WORKERS_FOLDER:
        module.get_cachedir = (
            lambda: WORKERS_FOLDER
        )  # It fails unless it can keep its list of fonts.
    elif module.__name__ == "numba.core.cpu_options":
        # A task has one thread. numba's pool would draw other numbers, and abort if loops nest.
        usual = module.ParallelOptions.__init__
        module.ParallelOptions.__init__ = lambda options, _: usual(options, False)


class Imports:
    """Surrounds every import, and notes those that another process can repeat."""

    def __init__(self) -> None:
        self.noted: list[str] = []
        self.are_all_libraries = True
        self.may_note_any = True
        self.for_root: list[str] = []  # It should import these, so that later graphs have them too.
        self.left_to_root: list[str] = []
        self._depth = 0
        self._usual: object = None

    def take_over(self) -> None:
        for loader in SourceFileLoader, ExtensionFileLoader:
            setattr(loader, "exec_module", self._surrounded(loader.exec_module))

    def begin_notes(self) -> None:
        self.noted, self._usual = [], self._surroundings()

    @staticmethod
    def _surroundings() -> object:
        """A task may change these for the sake of an import."""
        options = constants.of_libraries()
        return dict(os.environ), list(sys.path), os.stat(".").st_ino, options

    def _surrounded(self, run_module: Callable[..., None]) -> Callable[..., None]:
        def wrapper(loader: Any, module: types.ModuleType) -> None:
            if (name := module.__name__) in self.for_root:
                self.left_to_root.append(name)
                raise NotPlain
            is_repeatable = not self._depth and sys.modules.get(name) is module
            if self._usual and not self._depth and self._usual != self._surroundings():
                self._usual = None
            is_repeatable = is_repeatable and bool(self._usual)
            if is_repeatable and not is_a_librarys(name):
                is_repeatable = self.may_note_any and first_code.has_only_imported()
                self.are_all_libraries &= not is_repeatable
            loading = leftovers.loading(f"the import of {name}")
            with first_code.importing(), chance.importing(module), loading:
                self._depth += 1
                try:
                    with graph.settings.importing(
                        name
                    ) if graph.settings else contextlib.nullcontext():
                        run_module(loader, module)
                finally:
                    self._depth -= 1
                suit_to_confinement(module)
            if is_repeatable:
                self.noted.append(name)
                self._usual = self._surroundings()

        return wrapper


imports = Imports()


class Notes:
    """Of what a fork imports and compiles. It listens to numba."""

    def __init__(self) -> None:
        imports.begin_notes()
        self._compiled: dict[Compiled, None] = {}
        if event := sys.modules.get("numba.core.event"):
            event.Listener.register(Notes)
            event.register("numba:compile", self)
            event.register("numba:compiler_lock", self)

    def notify(self, event: Any) -> None:
        with contextlib.suppress(Exception):
            if event.is_start and event.data:
                self._note(event.data["dispatcher"], "compile", [event.data["args"]], {})
            elif event.is_start and "numbagg" in sys.modules:
                for frame, _ in traceback.walk_stack(sys._getframe()):
                    self._note_if_numbaggs(frame)

    def _note_if_numbaggs(self, frame: types.FrameType) -> None:
        """Its functions build their loops in a cached method, for which numba has no event."""
        code = frame.f_code
        if code.co_name == "gufunc" and frame.f_globals["__name__"] == "numbagg.decorators":
            function, *given = (frame.f_locals[one] for one in code.co_varnames[: code.co_argcount])
            self._note(function, "gufunc", given, {"target": frame.f_locals["target"]})

    def _note(self, function: Any, *call: object) -> None:
        text = pickle.dumps((constants.of_function(function), *call))
        self._compiled[id(function), type(function).__name__, text] = None

    def lessons(self) -> Lessons:
        only_for = None if imports.are_all_libraries else first_code.signature()
        return Lessons(imports.noted, list(self._compiled), only_for)


def _compile(compiled: list[Compiled]) -> None:
    """Functions that the fork made by itself are not found. Its task may have set their globals."""
    wanted = {(address, kind) for address, kind, _ in compiled}
    gc.unfreeze()
    found = {id(one): one for one in gc.get_objects() if (id(one), type(one).__name__) in wanted}
    for address, _, call in compiled:
        with contextlib.suppress(Exception):
            in_fork, method, arguments, keywords = pickle.loads(call)
            if constants.of_function(found[address]) == in_fork:
                getattr(found[address], method)(*arguments, **keywords)


def _threads() -> int:
    """But for those of numba's workqueue, which starts them again in a fork."""
    count, parallel = len(os.listdir("/proc/self/task")), sys.modules.get("numba.np.ufunc.parallel")
    if getattr(parallel, "_threading_layer", None) == "workqueue":
        count -= sys.modules["numba.core.config"].NUMBA_NUM_THREADS
    return count


def _unfit_for_forks() -> object:
    """A fork loses threads and timers, and shares descriptors and shared memory with the next. Modes
    of arithmetic would reach bundles that have not asked for them. Its parent must see it end.
    """
    with open("/proc/self/maps", "rb") as maps:
        shared = [line for line in maps if line.split()[1] in (b"rw-s", b"rwxs")]
    one, nudge = 1.0, 0.75 * sys.float_info.epsilon
    rounded = pickle.dumps((5e-324 * one, one + nudge, -one - nudge))
    kinds = signal.ITIMER_REAL, signal.ITIMER_VIRTUAL, signal.ITIMER_PROF
    signals = [signal.getitimer(kind) for kind in kinds], signal.getsignal(signal.SIGCHLD)
    errors = sys.modules["numpy"].geterr()
    return _threads(), signals, os.listdir("/proc/self/fd"), shared, rounded, errors


class Warmth:
    """In a graph's warm copy."""

    def __init__(self) -> None:
        self.lessons = Lessons()
        self._at_first = _unfit_for_forks()

    def prepare(self) -> bool:
        """Whether a bundle may still fork from this process."""
        (modules, compiled, only_for), self.lessons = self.lessons, Lessons()
        if only_for is not None:
            first_code.expected = only_for
        is_new = load_world()
        for name in modules:
            importlib.import_module(name)
        if compiled:
            _compile(compiled)
        graph.modules.check()
        gc.freeze()
        return not (modules or is_new or compiled) or _unfit_for_forks() == self._at_first
