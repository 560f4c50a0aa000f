"""Describes the Python that a graph's tasks need, and the program's state that they get."""

import base64
import ctypes
import functools
import inspect
import os
import pickle
import sys
import tempfile
import uuid
import warnings
import zlib
from importlib import import_module
from typing import Any

from tarn._graphs import generators, interpreter, settings
from tarn._graphs.interpreter import confinement, copying, packages
from tarn._graphs.own_code import OwnCode, installed_paths, search_paths

SETTINGS = {
    # As src/node/watcher/hashing.cpp reads it.
    "TARN_HASH_KEY": bytes((ctypes.c_char * 24).in_dll(ctypes.pythonapi, "_Py_HashSecret")).hex(),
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
# How the variables begin that NumPy, its BLAS and the loader read once, before a graph's settings can apply.
READ_AT_IMPORT = "NPY_", "NUMPY_", "OPENBLAS_", "MKL_", "BLIS_", "NUMBA_CPU_", "LD_LIBRARY_PATH"
# Every node can run one of these if NumPy uses such instructions, by their old or new name.
NUMBAS_TARGETS = {"skylake-avx512": {"AVX512_SKX", "X86_V4"}, "haswell": {"AVX2", "X86_V3"}}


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
    packed = base64.b64encode(zlib.compress(pickle.dumps(files)))  # A command must be short.
    return f"""import binascii, pickle, sys, zlib
for name, source in pickle.loads(zlib.decompress(binascii.a2b_base64({packed!r}))):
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


def _names_of(category: Any) -> set[tuple[str, str]]:
    kinds = category if isinstance(category, tuple) else [category]
    return {(kind.__module__, kind.__name__) for kind in kinds}


def _own_variables() -> list[str]:
    return [*SETTINGS, *confinement.FOLDERS, *_defaults_for_all_nodes()]


@functools.cache
def _start() -> tuple[list[str], dict[str, str]]:
    """The paths and variables with which a root imports its libraries, whichever graph starts it."""
    loaded = [sys.modules.get(name) for name in copying.STATELESS - {"tarn"}]
    homes = {os.path.dirname(path) for one in loaded for path in getattr(one, "__path__", ())}
    known = {*homes, *installed_paths()}
    skipped = {*_own_variables(), *_environment_for_numpy()}
    variables = {key: one for key, one in os.environ.items() if key not in skipped}
    return [path for path in search_paths() if path in known], variables


def temporary_folders() -> set[str]:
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
    folders = os.path.expanduser("~"), temporary_folders()
    (copier := copying.Copier(is_in_band=True)).dump((state, filters, packages.kernels(), folders))
    rest = copier.text.getvalue()
    description = pickle.dumps((search_paths(), installed, expected, os.getcwd(), seed, rest))
    return pickle.dumps((uuid.uuid4().bytes, *_start(), description))
