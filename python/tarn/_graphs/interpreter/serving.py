"""Runs bundles. One that has code of the user's, or of any library but a few, runs in a fork."""

import base64
import builtins
import collections
import contextlib
import copyreg
import ctypes
import gc
import hashlib
import importlib
import io
import os
import pickle
import random
import select
import sys
import threading
import traceback
import types
import warnings
import weakref
import zlib
from collections.abc import Callable, Iterator
from importlib.machinery import ExtensionFileLoader, SourceFileLoader
from typing import Any, NoReturn

from .channel import worker
from .confinement import SECONDS_BETWEEN_LOOKS, Confinement
from .packages import kernels, packages
from .pickling import Unpickler, may_keep_generators, may_keep_state, pack, reference_to, unpack

MOST_CACHED_BYTES = 64 << 20


def keep(task: int, value: object) -> None:
    """Keeps it with a list of the generators of random numbers in it."""
    found: list[Any] = []  # It fills while the value is pickled.

    def refer(one: object) -> Any:
        if graph.generators.is_own(one):
            found.append((graph.generators.place_of(one, task, len(found)), one))
        return reference_to(one)

    worker.keep(task, (value, found), refer)


def call(task: Any, values: dict[Any, Any]) -> Any:
    """Runs a task of the form that Dask had until 2024."""
    import dask.core

    return dask.core._execute_task(task, values)


def call_with_inputs(function: Callable[..., Any], values: dict[Any, Any]) -> Any:
    return function(*values.values())


def first(chunk: Any, _: Any) -> Any:
    return chunk


def part(number: int) -> Any:
    """Something that many bundles use. Each gets its own copy of an array."""
    if number in graph.functions:
        return graph.functions[number]
    memory = graph.arrays.get(number) or worker.take(-1 - number).tobytes()
    value = unpack(memoryview(bytearray(memory)))
    if callable(value):
        graph.functions[number] = value
    elif sum(map(len, graph.arrays.values())) + len(memory) < MOST_CACHED_BYTES:
        graph.arrays[number] = memory
    return value


def generator(sent: Any) -> Any:
    return graph.generators.copy_of(sent)


class Category(type):
    """Stands for classes of warnings by their names, so that their modules need not be imported."""

    def __subclasscheck__(cls, kind: type) -> bool:
        return any((one.__module__, one.__name__) in vars(cls)["names"] for one in kind.__mro__)


def category_named(names: set[tuple[str, str]]) -> Any:
    if len(names) == 1 and min(names)[0] == "builtins" and hasattr(builtins, min(names)[1]):
        return getattr(builtins, min(names)[1])
    return Category("Named", (Warning,), {"names": names})


copyreg.pickle(Category, lambda kind: (category_named, (vars(kind)["names"],)))


class Graph:
    """What a graph's bundles have in common."""

    def __init__(self, common: bytes = b"") -> None:
        self.common = common
        self.functions, self.arrays = dict[int, Any](), dict[int, bytes]()
        self.settings: Any = None  # As in settings.py,
        self.generators: Any = None  # generators.py,
        self.lasting: Any = None  # lasting.py
        self.modules: Any = None  # and own_modules.py.

    def begin(self) -> None:
        _, sys.path[:], self.installed, expected, folder, self.seed, rest = pickle.loads(
            self.common
        )
        if (found := packages(self.installed)) != expected:
            raise ImportError(
                f"a node's Python differs from yours. It lacks {sorted(expected - found)}, and has "
                f"{sorted(found - expected)}. Use an environment that is on a shared file system, "
                f"and that the nodes may read (`tarn node --allow-read`)"
            )
        with warnings.catch_warnings(action="ignore"):  # Of disabling what this processor lacks.
            chance.seed("")  # It imports NumPy's generator, whose state imports then keep.
        state, filters, wanted, unreadable = pickle.loads(rest)
        confinement.begin_graph(folder, unreadable)
        self.settings, self.generators, self.lasting, modules = state
        if (own := kernels()) != wanted:
            raise RuntimeError(
                f"a node's processor would round differently from yours. Start your program with "
                f"NPY_DISABLE_CPU_FEATURES='{' '.join(sorted(wanted[0] - own[0]))}', and with "
                f"{min(wanted[1], default='OPENBLAS_CORETYPE')} set to a processor that every node "
                f"can stand for, such as Haswell"
            )
        self.settings.apply()
        modules.begin(generator)
        warnings.resetwarnings()
        vars(warnings)["filters"] += [
            (*one[:2], category_named(one[2]), *one[3:]) for one in filters
        ]
        self.modules = modules


class Chance:
    """All that a task can draw. It depends on the task alone, and not on what was imported when."""

    def __init__(self) -> None:
        self.text, self.count = "", 0
        self.is_importing, self.at_imports = False, set[int]()  # What `bits` has given them.
        self.imported: dict[int, Any] = {}  # As in lasting.py.
        self.seeds = weakref.WeakKeyDictionary[random.Random, str]()  # Those that were given.
        # NumPy's generators get their seeds here when they are given none.
        setattr(random.SystemRandom, "getrandbits", lambda _, count: self.bits(count))
        seed = random.Random.seed

        def seed_unless_given(generator: random.Random, a: Any = None, version: int = 2) -> None:
            # The names of temporary files must differ between a task's runs.
            is_for_names = sys._getframe(2).f_globals.get("__name__") == "tempfile"
            seed(generator, self.bits(128) if a is None and not is_for_names else a, version)
            if a is not None and type(generator) is random.Random:
                self.seeds[generator] = repr(a)

        setattr(random.Random, "seed", seed_unless_given)
        setattr(random, "seed", getattr(random.random, "__self__").seed)
        for loader in SourceFileLoader, ExtensionFileLoader:
            setattr(loader, "exec_module", self._with_own_seed(loader.exec_module))

    def bits(self, count: int) -> int:
        self.count += 1
        digest = hashlib.shake_128(f"{self.text} {self.count}".encode()).digest(count // 8 + 1)
        drawn = int.from_bytes(digest) % (1 << count)
        if self.is_importing:
            self.at_imports.add(drawn)
        return drawn

    def seed(self, text: str) -> None:
        import numpy.random

        self.text, self.count = text, 0
        random.seed(self.bits(128))
        numpy.random.seed([self.bits(32) for _ in range(4)])

    def seed_numba(self) -> None:
        if helper := sys.modules.get("numba._helperlib"):
            for k, state in enumerate((helper.rnd_get_np_state_ptr, helper.rnd_get_py_state_ptr)):
                helper.rnd_seed(state(), zlib.crc32(f"{self.text} {k}".encode()))

    def _with_own_seed(self, run_module: Callable[..., None]) -> Callable[..., None]:
        def wrapper(loader: Any, module: types.ModuleType) -> None:
            with contextlib.ExitStack() as stack:
                stack.callback(vars(self).update, dict(vars(self)))
                numpys = sys.modules.get("numpy.random")
                if numpys and hasattr(numpys, "seed") and may_keep_state(module):
                    stack.callback(random.setstate, random.getstate())
                    stack.callback(numpys.set_state, numpys.get_state())
                    self.seed(module.__name__)
                if graph.lasting and may_keep_generators(module):
                    stack.enter_context(graph.lasting.importing(self.imported))
                self.text, self.count, self.is_importing = module.__name__, 0, True
                run_module(loader, module)
                if module.__name__ == "multiprocessing.context":
                    # A ThreadPool needs one. Its own kind is a file that no task may make.
                    module.BaseContext.Lock = lambda _: threading.Lock()
                if graph.settings:
                    graph.settings.apply_to(module.__name__)

        return wrapper


class ForkHasEnded(BaseException):
    """It has run the rest of the bundle. The argument is its failure, if any."""


class NeedsFork(ImportError):
    """One of the program's own modules was asked for, and must not outlast the bundle."""


class NeedsReports(Exception):
    """A task has left a generator, or drawn from one in another's result. Others may have too."""


class Fork:
    """Runs the rest of a bundle in a copy of this process. So that the next copy is quicker, this
    one then imports and compiles what that one did.
    """

    def __init__(self) -> None:
        self.pipe: int | None = None  # In the copy.
        self.modules, self.compiled = list[str](), list[tuple[int, str, bytes]]()

    def find_spec(self, name: str, *_: object) -> Any:
        if graph.modules and name in graph.modules.names and self.pipe is None:
            raise NeedsFork(name)
        return graph.modules and graph.modules.find_spec(name)

    def enter(self) -> None:
        if self.pipe is not None:
            return
        self._catch_up()
        ctypes.CDLL(None).malloc_trim(0)  # The copy would duplicate each free page that it used.
        reading, writing = os.pipe()
        confinement.before_fork()
        with warnings.catch_warnings(action="ignore"):
            child = os.fork()
        os.close(writing if child else reading)
        if child:
            self._await(child, reading)
        gc.freeze()
        self.pipe, self.modules = writing, list(sys.modules)
        confinement.enter_fork()
        if event := sys.modules.get("numba.core.event"):
            self.recorder = event.RecordingListener()
            event.register("numba:compile", self.recorder)

    def leave(self, failure: bytes) -> NoReturn:
        assert self.pipe is not None
        compiled = []
        for _, event in self.recorder.buffer if hasattr(self, "recorder") else []:
            with contextlib.suppress(Exception):
                function, arguments = event.data["dispatcher"], event.data["args"]
                if event.is_start:
                    compiled.append((id(function), function.__name__, pickle.dumps(arguments)))
        known = set(self.modules)
        new = [(name, one) for name, one in list(sys.modules.items()) if name not in known]
        files = [(name, getattr(one, "__dict__", {}).get("__file__")) for name, one in new]
        installed = [name for name, file in files if str(file).startswith(graph.installed)]
        with open(self.pipe, "wb") as pipe:
            pickle.dump((failure, installed, compiled, confinement.leave_fork()), pipe)
        os._exit(0)

    def _await(self, child: int, reading: int) -> NoReturn:
        with open(reading, "rb") as pipe:
            while not select.select([pipe], [], [], SECONDS_BETWEEN_LOOKS)[0]:
                confinement.while_fork_runs()
            said = pipe.read()
        code = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
        failure, self.modules, self.compiled, flags = (
            pickle.loads(said) if said and not code else (b"", [], [], None)
        )
        confinement.after_fork(code, flags)
        raise ForkHasEnded(failure)

    def _catch_up(self) -> None:
        for name in self.modules:
            with contextlib.suppress(Exception):
                importlib.import_module(name)
        if self.compiled:
            kind = sys.modules["numba.core.dispatcher"].Dispatcher
            functions = {id(one): one for one in gc.get_objects() if issubclass(type(one), kind)}
            for address, name, arguments in self.compiled:
                with contextlib.suppress(Exception):
                    if functions[address].__name__ == name:
                        functions[address].compile(pickle.loads(arguments))
        self.modules, self.compiled = [], []


def lasting_generators() -> Iterator[Any]:
    if fork.pipe is not None:
        modules = [one for _, one in sorted(sys.modules.items()) if type(one) is types.ModuleType]
        yield from graph.lasting.find(
            filter(may_keep_generators, modules),
            chance,
            graph.generators.ids(),
        )


def run(code: bytes, running: list[Any]) -> None:
    """The code has a byte that asks for a fork, a pickle, and the number of any report to keep."""
    try:
        number, tasks, generators = Unpickler(io.BytesIO(memoryview(code)[1:])).load()
    except NeedsFork:
        fork.enter()
        return run(code, running)

    def begin(is_stateful: bool) -> None:
        if is_stateful:
            fork.enter()
            graph.generators.begin(number, generators)
        chance.seed(f"{graph.seed} {number} {len(running)}")
        chance.seed_numba()

    begin(code[0] != 0 or graph.lasting.has_streams_for(number))
    graph.lasting.give_streams(number)
    graph.generators.begin_results()
    values = dict[int, Any]()
    uses = collections.Counter(one for *_, inputs, _ in tasks for one in inputs.values())
    for task, is_kept, key, inputs, function in tasks:
        running.append(key)
        for one in inputs.values():
            if one not in values:
                if (memory := worker.take(one))[0]:
                    begin(True)
                values[one], found = unpack(memory)
                del memory
                graph.generators.receive(number, one, found)
        values[task] = function({key: values[one] for key, one in inputs.items()})
        if is_kept:
            keep(task, values[task])
        uses.subtract(inputs.values())
        for one in task, *inputs.values():
            if uses[one] == 0:
                values.pop(one, None)
    report, left = graph.generators.report(), graph.lasting.report(number, lasting_generators())
    if place := int.from_bytes(code[-8:]):
        keep(place, (report, left))
    elif any(report) or any(left):
        raise NeedsReports


def described(error: BaseException, running: list[Any]) -> bytes:
    """As tarn._graphs.running reads it."""
    stack = traceback.extract_tb(error.__traceback__)
    frames = [(one.filename, one.lineno, one.name) for one in stack if one.filename != "<string>"]
    try:
        whole = bytes(pack(error, bytearray))
    except Exception:
        whole = b""
    summary = f"{type(error).__name__}: {error}"[:10_000]
    said = whole if len(whole) < 100_000 else b"", summary, repr(running[-1:])[1:-1], frames[-20:]
    return b"<python %s>" % base64.b64encode(
        pickle.dumps((*said, graph.modules and graph.modules.missing))
    )


graph, fork = Graph(), Fork()
chance: Chance = None  # type: ignore[assignment]
confinement: Confinement = None  # type: ignore[assignment]


def serve() -> NoReturn:
    global graph, chance, confinement
    worker.connect()
    chance, confinement = Chance(), Confinement()
    sys.meta_path.insert(0, fork)
    gc.set_threshold(50_000)  # Imports make many objects, and no garbage.
    while True:
        common, code = worker.receive(worker.number()), worker.receive(worker.number())
        running, failure = list[Any](), b""
        confinement.begin_bundle()
        try:
            if common != graph.common or not graph.modules:
                graph = Graph(common)
                graph.begin()
            run(code, running)
            confinement.check_bundle()
            if graph.modules.missing:  # The task has gone on without it.
                raise ImportError(graph.modules.missing)
        except ForkHasEnded as ending:
            (failure,) = ending.args
        except BaseException as error:
            failure = described(error, running)
            confinement.note_failure(error)
        if fork.pipe is not None:
            fork.leave(failure)
        worker.finish(failure, confinement.is_interpreter_spoiled())
