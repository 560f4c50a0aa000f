"""The program of each interpreter beside a worker. It runs one bundle of tasks after another.

Its text travels with the launch, so it imports nothing of Tarn's. A bundle that has code of the
user's, or of any library but a few, runs in a fork. What it does to modules then ends with it.
"""

import base64
import bisect
import builtins
import collections
import contextlib
import copyreg
import ctypes
import errno
import gc
import hashlib
import importlib
import io
import math
import mmap
import operator
import os
import pickle
import random
import select
import signal
import struct
import sys
import threading
import time
import traceback
import types
import warnings
import weakref
import zlib
from collections.abc import Callable, Iterable, Iterator, Sequence
from importlib.machinery import ExtensionFileLoader, SourceFileLoader
from typing import Any, NoReturn

NAME = "tarn._graphs.interpreter"
SOCKET, MEMORY, FILTER = 3, 4, 5  # As in src/node/keeper.hpp.
DONE, FAILED, READ, WRITE, MEASURE, TAKE, KEEP = range(7)  # As in graphs/stage.cpp.
# Their functions keep nothing from one call to the next that could change a result.
STATELESS = frozenset(
    """builtins operator _operator functools itertools collections copyreg math types datetime enum
    re bottleneck cftime cloudpickle cytoolz dask dateutil flox numbagg numpy numpy_groupies pandas
    scipy tarn tlz toolz xarray""".split()
)
MOST_CACHED_BYTES = 64 << 20
FOLDERS = "HOME", "TMPDIR", "NUMBA_CACHE_DIR"  # These name the only one that it may write in.
DISK_FAULTS = errno.ENOSPC, errno.EDQUOT
LEAST_FREE_BYTES = 64 << 20  # More than a task can write between two looks.
SECONDS_BETWEEN_LOOKS = 0.005
OPENBLAS_PROCESSOR = [f"{a}openblas_get_corename{b}" for a in ("", "scipy_") for b in ("", "64_")]
# These look for files only to find a module or show its source, or for settings that are sent.
LOOKING_FOR_CODE = tuple(
    """importlib _frozen_importlib zipimport linecache pkgutil numba. entrypoints
    pkg_resources dask.config""".split()
)
C_LIBRARY = ctypes.CDLL(None)

Box = tuple[Sequence[int], Sequence[int]]


def packages(paths: Iterable[str]) -> set[str]:
    """What must be the same on every node."""
    found = {f"Python {sys.version}"}
    for path in paths:
        with contextlib.suppress(OSError):
            names = [os.path.splitext(name) for name in os.listdir(path)]
            found.update(name for name, kind in names if kind in (".dist-info", ".egg-info"))
    return found


def numpys_core() -> Any:
    is_old = sys.modules["numpy"].__version__.startswith("1.")
    return sys.modules[f"numpy.{'core' if is_old else '_core'}._multiarray_umath"]


def kernels() -> tuple[set[str], dict[str, str]]:
    """The sets of instructions that NumPy uses, and the processor that its BLAS is set for."""
    core, processor = numpys_core(), {}
    library = ctypes.CDLL(core.__file__)
    for name in OPENBLAS_PROCESSOR:
        if ask := getattr(library, name, None):
            ask.restype = ctypes.c_char_p
            processor["OPENBLAS_CORETYPE"] = ask().decode()
    if ask := getattr(library, "bli_arch_query_id", None):
        processor["BLIS_ARCH_TYPE"] = str(ask())
    return {name for name in core.__cpu_dispatch__ if core.__cpu_features__[name]}, processor


def may_keep_state(value: object) -> bool:
    if isinstance(value, types.FunctionType):
        module = value.__globals__.get("__name__")
    elif isinstance(value, types.ModuleType):
        module = value.__name__
    else:
        module = getattr(value, "__module__", None) or type(value).__module__
    return str(module).partition(".")[0] not in STATELESS or value is exec


def may_keep_generators(module: types.ModuleType) -> bool:
    is_standard = module.__name__.partition(".")[0] in sys.stdlib_module_names
    return may_keep_state(module) and not is_standard


def reference_to(value: object) -> tuple[Any, ...] | None:
    """A copy of a global generator would lack the task's seed, and give each the same numbers."""
    for module in map(sys.modules.get, ("random", "numpy.random")):
        if module and value is getattr(module.random, "__self__", None):
            return operator.attrgetter("random.__self__"), (module,)
    return None


def _places(sizes: Sequence[int]) -> list[int]:
    places = [(8 * len(sizes) + 16 + 63) // 64 * 64]
    for size in sizes:
        places.append(places[-1] + (size + 63) // 64 * 64)
    return places


def pack(
    value: object, allocate: Callable[[int], Any], refer: Callable[[object], Any] = reference_to
) -> Any:
    """Pickles a value into new memory, where its arrays are aligned."""
    import cloudpickle

    class Pickler(cloudpickle.CloudPickler):  # type: ignore[misc]
        is_stateful = False

        def reducer_override(self, one: object) -> Any:
            self.is_stateful |= may_keep_state(one)
            return refer(one) or super().reducer_override(one)

    text, buffers = io.BytesIO(), list[Any]()
    pickler = Pickler(text, 5, buffer_callback=lambda one: buffers.append(one.raw()))
    pickler.dump(value)
    pieces = text.getbuffer(), *buffers
    sizes = [len(one) for one in pieces]
    places = _places(sizes)
    memory = allocate(places[-1])
    struct.pack_into(f"{len(sizes) + 2}q", memory, 0, pickler.is_stateful, len(sizes), *sizes)
    for place, one in zip(places, pieces):
        memoryview(memory)[place : place + len(one)] = one
    return memory


def unpack(memory: Any) -> Any:
    """Its arrays lie in that memory."""
    sizes = struct.unpack_from(f"{struct.unpack_from('q', memory, 8)[0]}q", memory, 16)
    text, *buffers = (memory[place : place + size] for place, size in zip(_places(sizes), sizes))
    return Unpickler(io.BytesIO(text), buffers=buffers).load()


class Unpickler(pickle.Unpickler):
    def find_class(self, module: str, name: str) -> Any:
        return globals()[name] if module == NAME else super().find_class(module, name)


class Worker:
    """The socket to the worker, and the memory that both map."""

    def __init__(self) -> None:
        self.memory = memoryview(mmap.mmap(MEMORY, 0))
        self.used, self.freed = [(len(self.memory), 0)], list[tuple[int, int]]()
        self.offset = 0  # Of the latest allocation.

    def allocate(self, size: int) -> Any:
        import numpy

        while self.freed:
            self.used.remove(self.freed.pop())
        room, offset = size // 4096 * 4096 + 4096, 0
        for start, end in self.used:
            if start - offset >= room:
                break
            offset = end
        else:
            raise MemoryError(f"a chunk of {size >> 20} MiB is too large. Use smaller chunks")
        bisect.insort(self.used, (offset, offset + room))
        values = numpy.frombuffer(self.memory[offset : offset + size], numpy.uint8)
        weakref.finalize(values, self.freed.append, (offset, offset + room))
        self.offset = offset
        return values

    def receive(self, size: int) -> bytes:
        pieces = []
        while size:
            pieces.append(os.read(SOCKET, size) or os._exit(0))
            size -= len(pieces[-1])
        return b"".join(pieces)

    def number(self) -> int:
        return struct.unpack("q", self.receive(8))[0]

    def ask(self, kind: int, subject: int, offset: int, size: int, box: Box = ((), ())) -> int:
        wide = (0, 0, 0, 0, *box[0])[-4:] + (1, 1, 1, 1, *box[1])[-4:]
        os.write(SOCKET, struct.pack("12q", kind, subject, offset, size, *wide))
        return self.number() if kind > FAILED else 0

    def move(self, kind: int, array: int, boxes: Sequence[Box], item_size: int) -> None:
        """Between the latest allocation and some boxes, which follow one another in it."""
        offset = self.offset
        for box in boxes:
            self.ask(kind, array, offset, size := math.prod(box[1]) * item_size, box)
            offset += size

    def take(self, value: int) -> Any:
        memory = self.allocate(self.ask(MEASURE, value, 0, 0))
        self.ask(TAKE, value, self.offset, memory.size)
        return memory

    def keep(self, task: int, value: object) -> None:
        """Keeps it with a list of the generators of random numbers in it."""
        found: list[Any] = []  # It fills while the value is pickled.

        def refer(one: object) -> Any:
            if graph.generators.is_own(one):
                found.append((graph.generators.place_of(one, task, len(found)), one))
            return reference_to(one)

        memory = pack((value, found), self.allocate, refer)
        self.ask(KEEP, task, self.offset, memory.size)

    def finish(self, failure: bytes, is_last: bool) -> None:
        offset = len(self.memory) - len(failure)
        self.memory[offset:] = failure
        self.ask(FAILED if failure else DONE, is_last, offset, len(failure))


def read(array: int, dtype: Any, shape: Sequence[int], boxes: Sequence[Box]) -> Any:
    values = worker.allocate(math.prod(shape) * dtype.itemsize)
    worker.move(READ, array, boxes, dtype.itemsize)
    return values.view(dtype).reshape(shape)


def storable(chunk: Any, dtype: Any, shape: Sequence[int]) -> Any:
    """Dask takes a function's word for its results' type and shape."""
    import numpy

    if numpy.ma.is_masked(chunk):
        if dtype.kind != "f":
            raise ValueError(f"a chunk has masked elements, and {dtype} has no NaN")
        chunk = chunk.astype(dtype).filled(numpy.nan)
    chunk = numpy.asarray(chunk)
    is_alike = numpy.can_cast(chunk.dtype, dtype, "same_kind" if dtype.kind == "f" else "safe")
    if is_alike and chunk.dtype.kind == "f" and chunk.dtype.itemsize > dtype.itemsize:
        with numpy.errstate(all="ignore"):
            if numpy.isfinite(chunk[numpy.isinf(chunk.astype(dtype))]).any():
                raise ValueError(f"a chunk was declared as {dtype}, and has too large a number")
    if chunk.shape != tuple(shape) or not (is_alike or (chunk.astype(dtype) == chunk).all()):
        raise ValueError(
            f"a chunk of {chunk.dtype} {chunk.shape} was declared as {dtype} {tuple(shape)}"
        )
    return chunk


def write(array: int, dtype: Any, shape: Sequence[int], boxes: Sequence[Box], chunk: Any) -> None:
    chunk = storable(chunk, dtype, shape)
    values = worker.allocate(chunk.size * dtype.itemsize)
    values.view(dtype).reshape(shape)[...] = chunk
    worker.move(WRITE, array, boxes, dtype.itemsize)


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
        self.unreadable: set[str] = set()  # Even for the program.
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
        os.chdir("/")  # In its own folder, a write to a relative path would silently be lost.
        paths.lost_folder = folder
        with contextlib.suppress(OSError):
            os.chdir(folder)
            paths.lost_folder = None
        with warnings.catch_warnings(action="ignore"):  # Of disabling what this processor lacks.
            chance.seed("")  # It imports NumPy's generator, whose state imports then keep.
        state, filters, wanted, self.unreadable = pickle.loads(rest)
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
        for path in sorted(self.tried - graph.unreadable):
            try:
                os.close(os.open(path, os.O_RDONLY | os.O_NONBLOCK))
            except OSError as error:
                if error.errno == errno.EACCES and not path.startswith(("/proc/", "/sys/")):
                    return path
        return min(self.lost - graph.unreadable, default=None)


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
        C_LIBRARY.malloc_trim(0)  # The copy would duplicate each free page that it used.
        reading, writing = os.pipe()
        disk.begin()
        with warnings.catch_warnings(action="ignore"):
            child = os.fork()
        os.close(writing if child else reading)
        if child:
            self._await(child, reading)
        gc.freeze()
        self.pipe, self.modules = writing, list(sys.modules)
        self._forbid_forks()
        sys.addaudithook(disk.hear)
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
            flags = disk.was_opened, disk.has_failed, paths.has_missed
            pickle.dump((failure, installed, compiled, flags), pipe)
        os._exit(0)

    def _await(self, child: int, reading: int) -> NoReturn:
        with open(reading, "rb") as pipe:
            while not select.select([pipe], [], [], SECONDS_BETWEEN_LOOKS)[0]:
                disk.look()
            said = pipe.read()
        code = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
        if code in (-signal.SIGKILL, -signal.SIGTERM):
            os._exit(128 + signal.SIGKILL)
        if code or not said:
            how = signal.strsignal(-code) if code < 0 else f"exit code {code}"
            raise RuntimeError(f"a task ended its Python on a node: {how}")
        failure, self.modules, self.compiled, flags = pickle.loads(said)
        disk.was_opened, disk.has_failed, paths.has_missed = flags
        if disk.may_have_spoiled():
            os._exit(os.EX_IOERR)  # Its worker then leaves the step to other nodes.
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

    @staticmethod
    def _forbid_forks() -> None:
        if code := os.pread(FILTER, 4096, 0):
            set_seccomp, filtering = 22, ctypes.c_ulong(2)
            text = ctypes.create_string_buffer(code)
            program = struct.pack("HP", len(code) // 8, ctypes.addressof(text))
            if C_LIBRARY.prctl(set_seccomp, filtering, program) != 0:
                raise OSError("an interpreter could not confine its fork")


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
            worker.keep(task, values[task])
        uses.subtract(inputs.values())
        for one in task, *inputs.values():
            if uses[one] == 0:
                values.pop(one, None)
    report, left = graph.generators.report(), graph.lasting.report(number, lasting_generators())
    if place := int.from_bytes(code[-8:]):
        worker.keep(place, (report, left))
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


def serve() -> NoReturn:
    global graph
    sys.meta_path.insert(0, fork)
    gc.set_threshold(50_000)  # Imports make many objects, and no garbage.
    os.environ.update(dict.fromkeys(FOLDERS, disk.folder))
    while True:
        common, code = worker.receive(worker.number()), worker.receive(worker.number())
        running, failure = list[Any](), b""
        paths.tried, paths.lost = set(), set()
        try:
            if common != graph.common or not graph.modules:
                graph = Graph(common)
                graph.begin()
            run(code, running)
            if path := paths.first_closed():
                raise UsedClosedPath(path)
            if graph.modules.missing:  # The task has gone on without it.
                raise ImportError(graph.modules.missing)
        except ForkHasEnded as ending:
            (failure,) = ending.args
        except BaseException as error:
            failure = described(error, running)
            paths.has_missed = paths.first_closed() is not None
            disk.has_failed = isinstance(error, OSError) and error.errno in DISK_FAULTS
        if fork.pipe is not None:
            fork.leave(failure)
        worker.finish(failure, paths.has_missed)


if __name__ == "__main__":
    worker, graph, fork, chance, disk = Worker(), Graph(), Fork(), Chance(), Disk()
    sys.addaudithook((paths := Paths()).hear)
    serve()
