"""Pickles bundles of tasks, and describes the Python that they need."""

import contextlib
import functools
import inspect
import io
import os
import pickle
import sys
import tempfile
import uuid
import warnings
from collections.abc import Callable
from importlib import import_module
from typing import Any

import cloudpickle
import dask.array.core
import numpy as np

from tarn import _fitting, _native
from tarn._array import Array
from tarn._graphs import generators, interpreter, settings
from tarn._graphs.boxes import Read, Write
from tarn._graphs.interpreter import bundles, channel, confinement, packages, pickling
from tarn._graphs.own_code import OwnCode, installed_paths, pickled_by_value, search_paths
from tarn._lazy import LazyArray, times

LEAST_PART_BYTES = 4096
STORING = {id(one) for name, one in vars(dask.array.core).items() if name.endswith("store_chunk")}
SETTINGS = {
    "PYTHONHASHSEED": 0,
    "PYTHONFAULTHANDLER": 1,
    "PYTHONUNBUFFERED": 1,
    "PYTHONUTF8": 1,
    "OMP_NUM_THREADS": 1,
    "OPENBLAS_NUM_THREADS": 1,
    "MKL_NUM_THREADS": 1,
    "NUMBA_NUM_THREADS": 1,
    "NUMBA_THREADING_LAYER": "workqueue",  # Its others don't survive a fork.
    # Fresh pages cost more than most tasks spend on them.
    "MALLOC_MMAP_THRESHOLD_": 256 << 20,
    "MALLOC_TRIM_THRESHOLD_": 256 << 20,
}
# How the variables begin that NumPy and its BLAS read once, before a graph's settings can apply.
READ_AT_IMPORT = "NPY_", "NUMPY_", "OPENBLAS_", "MKL_", "BLIS_", "NUMBA_CPU_"
# Every node can run one of these if NumPy uses such instructions, by their old or new name.
NUMBAS_TARGETS = {"skylake-avx512": {"AVX512_SKX", "X86_V4"}, "haswell": {"AVX2", "X86_V3"}}


# Gives the number of an array in the job, and the boxes of it that hold these values.
Locate = Callable[[Read | Write], tuple[int, list[channel.Box]]]


def _defaults_for_all_nodes() -> dict[str, str]:
    """For the libraries that would otherwise suit their code to each node's processor."""
    used = packages.kernels()[0]
    target = next((name for name, signs in NUMBAS_TARGETS.items() if signs & used), "generic")
    return {"MKL_CBWR": "COMPATIBLE", "NUMBA_CPU_NAME": target, "NUMBA_CPU_FEATURES": ""}


def _environment_for_numpy() -> dict[str, str]:
    """Its variants for different processors round differently, so a node may use none that is
    newer than the program's.
    """
    given = {key: one for key, one in os.environ.items() if key.startswith(READ_AT_IMPORT)}
    given.pop("NPY_ENABLE_CPU_FEATURES", None)  # NumPy takes only one of the two lists.
    given = _defaults_for_all_nodes() | given | packages.kernels()[1]
    core = packages.numpys_core()
    unused = [name for name in core.__cpu_dispatch__ if not core.__cpu_features__[name]]
    return given | {"NPY_DISABLE_CPU_FEATURES": " ".join(unused)}


def _program() -> str:
    names = "", *(f".{name}" for name in interpreter.FILES)
    files = [(one, inspect.getsource(import_module(interpreter.NAME + one))) for one in names]
    return f"""import sys
for name, source in {files}:
    module = sys.modules[name] = type(sys)(name := "{interpreter.NAME_ON_NODES}" + name)
    module.__package__ = "{interpreter.NAME_ON_NODES}"
    exec(source, vars(module))
module.serve()"""


@functools.cache
def command() -> bytes:
    """As src/node/keeper.hpp describes it."""
    settings = [f"{name}={value}" for name, value in (_environment_for_numpy() | SETTINGS).items()]
    program = os.path.realpath(sys.executable)
    settings.append(f"TARN_INTERPRETER={_program()}")
    arguments = sys.executable, "-sBPc", "import os; exec(os.environ.pop('TARN_INTERPRETER'))"
    return b"".join(os.fsencode(word) + b"\0" for word in (*settings, "", program, *arguments))


def own_modules_by_value(own: OwnCode) -> contextlib.AbstractContextManager[None]:
    return pickled_by_value([times, _fitting, *own.sources])


def _names_of(category: Any) -> set[tuple[str, str]]:
    kinds = category if isinstance(category, tuple) else [category]
    return {(kind.__module__, kind.__name__) for kind in kinds}


def _own_variables() -> list[str]:
    return [*SETTINGS, *confinement.FOLDERS, *_defaults_for_all_nodes()]


@functools.cache
def _start() -> tuple[list[str], dict[str, str]]:
    """The paths and variables with which a root imports its libraries, whichever graph starts it."""
    loaded = [sys.modules.get(name) for name in pickling.STATELESS - {"tarn"}]
    homes = {os.path.dirname(path) for one in loaded for path in getattr(one, "__path__", ())}
    known = {*homes, *installed_paths()}
    skipped = {*_own_variables(), *_environment_for_numpy()}
    variables = {key: one for key, one in os.environ.items() if key not in skipped}
    return [path for path in search_paths() if path in known], variables


def _temporary_folders() -> set[str]:
    """Python's and C's. To call `tempfile.gettempdir` would fix its choice for the program."""
    named = [os.environ.get(name, "") for name in ("TMPDIR", "TEMP", "TMP")]
    usable = [one for one in named if os.path.isdir(one)]
    pythons = tempfile.tempdir or [*usable, "/tmp"][0]
    return {os.path.abspath(os.fsdecode(one)) for one in (pythons, named[0] or "/tmp")}


def common(seed: int, own: OwnCode) -> bytes:
    """As `interpreter.serving.Root` reads it. Interpreters tell jobs apart by it, so no two are equal."""
    installed = own.installed
    filters = [(*one[:2], _names_of(one[2]), *one[3:]) for one in warnings.filters]
    expected = packages.packages(installed)
    state = settings.Settings(_own_variables()), generators.Copies(), own.description()
    folders = os.path.expanduser("~"), _temporary_folders()
    with pickled_by_value([settings, generators]):
        rest = cloudpickle.dumps((state, filters, packages.kernels(), folders))
    description = pickle.dumps((search_paths(), installed, expected, os.getcwd(), seed, rest))
    return pickle.dumps((uuid.uuid4().bytes, *_start(), description))


class _References:
    """Pickles what must not simply be copied, and notes the numbers of the generators in that."""

    def __init__(self, parts: "Parts") -> None:
        self._originals, self._own = parts.originals, parts.own
        self.generators: set[int] = set()

    def __call__(self, value: object) -> tuple[Any, ...] | None:
        _refuse_handle(value)
        if sent := self._originals.send(value):
            self.generators.add(sent[0])
            return bundles.generator, (sent,)
        return pickling.reference_to(value) or self._own.reduction_of(value)


class Parts:
    """Large arrays, and the user's functions, are pickled once however many bundles use them."""

    def __init__(self, originals: generators.Originals, own: OwnCode) -> None:
        self.originals, self.own = originals, own
        self.packed: list[bytes] = []
        self.generators: list[set[int]] = []
        self._known: dict[int, tuple[int, object]] = {}  # Each is kept, so its id stays its own.

    def number_of(self, value: object) -> int:
        if id(value) not in self._known:
            self._known[id(value)] = len(self.packed), value
            references = _References(self)
            self.packed.append(bytes(pickling.pack(value, bytearray, references, self.own.globals)))
            self.generators.append(references.generators)
        return self._known[id(value)][0]


def _refuse_handle(value: object) -> None:
    if isinstance(value, Array | LazyArray):
        raise TypeError(
            "a task on the cluster can't use an array by itself. Give it the array's chunks, from "
            "tarn.open_dataset(name, chunks=...) or .chunk(), or values from tarn.load()"
        )


def _is_code(value: object) -> bool:
    return inspect.ismodule(value) or (callable(value) and not isinstance(value, type))


class StoresInProgram(Exception):
    """The graph is one of `dask.array.store`, whose targets would only be copied."""


class BundlePickler(cloudpickle.CloudPickler):  # type: ignore[misc]
    def __init__(self, parts: Parts, locate: Locate) -> None:
        super().__init__(file := io.BytesIO(), 5)
        self._file, self._all_parts, self._locate = file, parts, locate
        self._is_stateful = False
        self._references = _References(parts)
        self._functions: list[int] = []
        self.parts: list[int] = []
        self.boxes: "list[_native.GraphBox]" = []

    def code_of(self, number: int, tasks: object) -> bytes:
        numbers = self._references.generators  # It fills while the tasks are pickled.
        self.dump((number, tasks, numbers))
        head = bytes([self._is_stateful or bool(numbers)]) + pickle.dumps(self._functions)
        return head + self._file.getvalue()

    def reducer_override(self, value: Any) -> Any:
        if type(value) in (Read, Write):
            array, boxes = self._locate(value)
            self.boxes += [(array, *box) for box in boxes]
            verb, values = (
                (channel.read, value.source)
                if isinstance(value, Read)
                else (channel.write, value.target)
            )
            return functools.partial, (verb, array, values.dtype, value.extents, boxes)
        if id(value) in STORING:
            raise StoresInProgram
        reference = self._references(value)
        is_stateful = pickling.may_keep_state(value)
        is_large = type(value) is np.ndarray and value.nbytes >= LEAST_PART_BYTES
        if is_large or (is_stateful and _is_code(value)):
            self.parts.append(number := self._all_parts.number_of(value))
            self._functions += [] if is_large else [number]
            self._is_stateful |= is_stateful or self._all_parts.packed[number][0] != 0
            self._references.generators |= self._all_parts.generators[number]
            return bundles.part, (number,)
        self._is_stateful |= is_stateful
        return reference or super().reducer_override(value)
