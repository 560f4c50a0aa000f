"""A task on the cluster has its program's settings and modules."""

import copy
import decimal
import importlib
import os
import pickle
import sys
import sysconfig
import threading
import time
import warnings
from collections.abc import Callable
from pathlib import Path
from typing import Any

import cloudpickle
import dask.array
import numpy as np
import pandas as pd
import pytest
import tarn
import xarray as xr
from conftest import run
from conftest import new_name
from tarn._graphs import scheduling
from tarn._graphs.interpreter import packages

MODEL = """
import abc, dataclasses, enum, functools, logging, threading, typing
from . import constants
LOCK = threading.Lock()
LOG = logging.getLogger(__name__)
T = typing.TypeVar("T")
class Kind(enum.Enum):
    A = 1
DEFAULT = Kind.A
class Pair(typing.NamedTuple):
    first: int = 0
class Base(abc.ABC, typing.Generic[T]):
    __slots__ = ("x",)
    @abc.abstractmethod
    def run(self): ...
@dataclasses.dataclass
class Run(Base[int]):
    kind: Kind = DEFAULT
    seen: list = dataclasses.field(default_factory=list)
    def run(self): return super().run()
class Tuning:
    gain = 1
@functools.cache
def answer():
    assert Run().kind is Kind.A and Run().seen == [] and not Run().run() and not Pair().first
    with LOCK:
        return constants.FACTOR * Tuning.gain
"""


def on_cluster(function: Callable[[], Any]) -> Any:
    return dask.delayed(function)().compute(scheduler=tarn.scheduler)


@pytest.fixture
def model(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Any:
    (package := tmp_path / f"lab{time.monotonic_ns()}").mkdir()
    for name, text in {"__init__": "", "constants": "FACTOR = 1", "model": MODEL}.items():
        (package / f"{name}.py").write_text(text)
    monkeypatch.syspath_prepend(tmp_path)
    return importlib.import_module(f"{package.name}.model")


def answer_of(name: str) -> Any:
    def task() -> Any:
        try:
            return importlib.import_module(name).answer()
        except ImportError:
            return "a default"

    return on_cluster(task)


def test_settings_follow_the_program_there_and_back(monkeypatch: pytest.MonkeyPatch) -> None:
    def seen() -> Any:
        return (
            os.environ.get("WARMING"),
            np.geterr(),
            np.get_printoptions()["precision"],
            decimal.getcontext().prec,
            pd.get_option("mode.chained_assignment"),
            xr.get_options()["keep_attrs"],
            dask.config.get("more", None),
        )

    with monkeypatch.context() as patch, np.errstate(all="raise"), np.printoptions(precision=2):
        patch.setenv("WARMING", "2")
        patch.setenv("TZ", "NPT-5:45")
        with decimal.localcontext(prec=5), pd.option_context("mode.chained_assignment", None):
            with xr.set_options(keep_attrs=True), dask.config.set(more=10):
                assert on_cluster(seen) == seen()
        with dask.config.set({"tarn.may-differ": True}):  # The program has not called tzset.
            assert on_cluster(lambda: time.localtime(0).tm_min) == 45
    assert on_cluster(seen) == seen()


def test_numpy_starts_as_the_programs_did(monkeypatch: pytest.MonkeyPatch) -> None:
    """As if the program ran on the oldest of processors."""
    core = next(one for name, one in sys.modules.items() if name.endswith("._multiarray_umath"))
    newer = [name for name in core.__cpu_dispatch__ if core.__cpu_features__[name]]
    monkeypatch.setenv("NPY_DISABLE_CPU_FEATURES", " ".join(newer))
    if np.__version__.startswith("1."):
        monkeypatch.setenv("NPY_PROMOTION_STATE", "weak")
    source = """if True:
        import dask, numpy as np, tarn
        x = np.linspace(1, 9, 10_000)
        for task in lambda: (np.exp(x) + np.tan(x)).tobytes(), lambda: (np.float32(3) + 0.1).dtype:
            print(dask.delayed(task)().compute(scheduler=tarn.scheduler) == task())
    """
    assert run(sys.executable, "-c", source).split() == ["True", "True"]


def test_a_task_hashes_as_its_program_does() -> None:
    def task() -> Any:
        return hash("tas"), list(set("min max mean std sum var".split()))

    assert on_cluster(task) == task()


def test_an_interpreter_shows_as_python() -> None:
    """Only a Python outside the system's folders is lent to the nodes."""
    shown = dask.delayed(os.readlink)("/proc/self/exe").compute(scheduler=tarn.scheduler)
    assert shown == os.path.realpath(sys.executable)


def test_a_node_that_lacks_the_programs_instructions_refuses() -> None:
    source = """if True:
        import dask, tarn
        from tarn._graphs import packing
        from tarn._graphs.interpreter import packages
        older = {"NPY_DISABLE_CPU_FEATURES": " ".join(packages.numpys_core().__cpu_dispatch__)}
        packing._environment_for_numpy = lambda: older
        try:
            dask.delayed(abs)(1).compute(scheduler=tarn.scheduler)
            print(not packages.kernels()[0])
        except RuntimeError as error:
            print(all(name in str(error) for name in packages.kernels()[0]))
    """
    assert run(sys.executable, "-c", source).split() == ["True"]


def test_numba_and_mkl_are_not_left_to_choose_by_the_processor() -> None:
    source = """if True:
        import dask, os, tarn
        dask.config.set({"tarn.may-differ": True})
        ask = dask.delayed(lambda: [os.environ[one] for one in ("NUMBA_CPU_NAME", "MKL_CBWR")])
        print(*ask().compute(scheduler=tarn.scheduler))
    """
    older = "NPY_DISABLE_CPU_FEATURES=" + " ".join(packages.kernels()[0])
    assert run("env", older, sys.executable, "-c", source) == "generic COMPATIBLE\n"
    given = "NUMBA_CPU_NAME=znver2", "MKL_CBWR=AVX2"
    assert run("env", *given, sys.executable, "-c", source) == "znver2 AVX2\n"


def test_a_task_can_use_a_pool_of_threads() -> None:
    def task() -> list[int]:
        from multiprocessing.pool import ThreadPool

        with ThreadPool(2) as pool:
            return pool.map(abs, [-1, -2])

    assert dask.delayed(task)().compute(scheduler=tarn.scheduler) == [1, 2]


def test_a_task_can_pickle_its_filters_of_warnings() -> None:
    def task() -> list[bool]:
        from dask.array import PerformanceWarning as kind

        filters = pickle.loads(pickle.dumps(warnings.filters))
        return [issubclass(kind, one[2]) for one in filters if "Ours" in str(one[1])]

    with warnings.catch_warnings():
        warnings.filterwarnings("ignore", "Ours", BytesWarning)
        warnings.filterwarnings("ignore", "Ours", dask.array.PerformanceWarning)
        assert dask.delayed(task)().compute(scheduler=tarn.scheduler) == [True, False]


def test_threads_that_optimize_at_once_leave_dasks_settings() -> None:
    """The second tries to begin during the first, and to end after it."""
    has_begun, may_end, seen = threading.Event(), threading.Event(), list[bool]()

    def optimize(graph: Any, is_first: bool) -> None:
        if is_first:
            second.start()
            has_begun.wait(1)  # In vain, if they take turns.
        else:
            has_begun.set()
            may_end.wait()
        seen.append(dask.config.get("optimization.fuse.active"))

    wrapper, graph = scheduling._keeping_reads_apart(optimize), {"tarn-read-1": 0}
    second = threading.Thread(target=wrapper, args=(graph, False))
    wrapper(graph, True)
    may_end.set()
    second.join()
    assert seen == [False, False] and dask.config.get("optimization.fuse.active") is None


@pytest.mark.parametrize("name", ["a", "a" * 200])  # Fusion cuts a long name short.
def test_a_store_reaches_the_programs_own_target(name: str) -> None:
    target, ones = np.zeros(4), dask.array.ones(4, chunks=2).rechunk(-1)
    with dask.config.set(scheduler=tarn.scheduler):
        dask.array.store(ones.map_blocks(np.negative, name=f"{name}z-1")[::-1], target)
    assert target.tolist() == [-1] * 4


def test_a_store_within_a_save_reaches_its_target() -> None:
    target, ones = np.zeros(4), tarn.save(xr.DataArray(np.ones(4)), new_name()).chunk(2)
    storing = dask.array.store(ones.data, target, lock=False, compute=False, return_stored=True)
    values = storing[0] if isinstance(storing, tuple) else storing
    assert tarn.save(ones.copy(data=values + 1), new_name()).values.tolist() == [2] * 4
    assert target.tolist() == [1] * 4


def test_an_import_gives_the_programs_module(model: Any) -> None:
    Path(model.__file__).parents[1].joinpath("unloaded.py").write_text("def answer(): return 1")
    model.constants.FACTOR = 4
    assert [answer_of(name) for name in (model.__name__, "unloaded")] == [4, 1]
    assert answer_of("no_such_module") == "a default"


def test_a_task_can_copy_the_programs_objects(model: Any) -> None:
    assert on_cluster(lambda: pickle.loads(pickle.dumps(model.Tuning())).gain) == 1
    assert on_cluster(lambda: cloudpickle.loads(cloudpickle.dumps(model.Tuning())).gain) == 1
    assert on_cluster(lambda: copy.deepcopy(model.Tuning()).gain) == 1


def test_a_module_and_its_cached_function_have_the_programs_values(model: Any) -> None:
    Path(model.__file__).write_text(MODEL.replace("*", "+"))
    for factor in 2, 3:
        model.constants.FACTOR, model.Tuning.gain = factor, 10
        assert on_cluster(model.answer) == on_cluster(lambda: model.answer()) == 10 * factor


def test_a_modules_functions_and_attributes_agree(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Its package has no `__init__.py`."""
    (tmp_path / "bare").mkdir()
    (tmp_path / "bare/clock.py").write_text(
        "day, step = 0, 1\ndef advance():\n global day\n day += step"
    )
    monkeypatch.syspath_prepend(tmp_path)
    bare = __import__("bare.clock")

    def task(package: Any = bare) -> Any:
        package.clock.step = 5
        package.clock.advance()
        return package.clock.day

    assert on_cluster(task) == dask.delayed(task)(bare).compute(scheduler=tarn.scheduler) == 5


EXTENSION = """
#include <Python.h>
double factor_of_library(void);
static PyObject* factor(PyObject* m, PyObject* a) { return PyFloat_FromDouble(factor_of_library()); }
static PyMethodDef methods[] = {{"factor", factor, METH_NOARGS}, {}};
static PyModuleDef module = {PyModuleDef_HEAD_INIT, "physics", NULL, -1, methods};
PyMODINIT_FUNC PyInit_physics(void) { return PyModule_Create(&module); }
"""


@pytest.mark.parametrize("change", ["library", "renamed"])
def test_a_compiled_module_is_the_programs_or_is_refused(model: Any, change: str) -> None:
    folder = Path(model.__file__).parent

    def build(text: str, file: Path, *more: object) -> None:
        (source := folder / "source.c").write_text(text)
        include = sysconfig.get_path("include")
        run("gcc", "-shared", "-fPIC", f"-I{include}", source, *more, "-o", file)

    build("double factor_of_library(void) { return 3; }", library := folder / "libfactor.so")
    build(EXTENSION, module := folder / "physics.so", library)
    importlib.invalidate_caches()
    physics = importlib.import_module(f"{folder.name}.physics")
    assert on_cluster(physics.factor) == on_cluster(lambda: physics.factor()) == 3
    if change == "library":
        build("double factor_of_library(void) { return 7; }", library)
    else:
        module.rename(folder / "physics.old.so")
        build(EXTENSION.replace("(factor_of_library())", "(7)"), module)
    with pytest.raises(RuntimeError, match="start your program again"):
        on_cluster(physics.factor)
    assert on_cluster(lambda: 1) == 1
