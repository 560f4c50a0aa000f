"""A task meets nothing that other tasks have left in an interpreter."""

import importlib
import operator
import os
import sys
import uuid
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import dask
import numpy as np
import pytest
import tarn
import xarray as xr
from conftest import new_name

TASKS = 24  # Several for each interpreter.


@pytest.fixture(autouse=True)
def without_witness() -> Iterator[None]:
    """These tasks look at their own processes, and so differ from their program."""
    with dask.config.set({"tarn.may-differ": True}):
        yield


def results(function: Callable[[], Any], count: int = TASKS) -> list[Any]:
    tasks = [dask.delayed(function)() for _ in range(count)]
    return list(dask.compute(*tasks, scheduler=tarn.scheduler))


@pytest.fixture
def install(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Callable[[str], Any]:
    """Gives a function that imports a new package. The program doesn't call it."""
    (site := tmp_path / "site-packages").mkdir()
    monkeypatch.syspath_prepend(site)

    def importer(text: str) -> Any:
        (site / f"{(name := 'p' + uuid.uuid4().hex)}.py").write_text(text)

        def package() -> Any:
            return importlib.import_module(name)

        package.name = name  # type: ignore[attr-defined]
        return package

    return importer


def beginning_with(package: Any, answer: str) -> Callable[[], Any]:
    """A task whose first statement imports it, which a warm copy may do ahead."""
    space: dict[str, Any] = {"__name__": "__main__"}
    exec(f"def task():\n import {package.name} as package\n return {answer}", space)
    return space["task"]


def test_a_graph_imports_twice_on_each_interpreter_and_leaves_nothing(install: Any) -> None:
    package = install("import os, sys\nsys.was_here = True\nimporter = os.getpid()")
    assert len(set(results(beginning_with(package, "package.importer"), 48))) <= 2 * 6
    assert not any(results(lambda: hasattr(sys, "was_here")))


def test_what_a_plain_task_sets_ends_with_its_graph() -> None:
    setting = [dask.delayed(np.setbufsize)(2048) for _ in range(TASKS)]
    dask.compute(*setting, scheduler=tarn.scheduler)
    assert set(results(np.getbufsize) + results(lambda: np.getbufsize())) == {np.getbufsize()}


@pytest.mark.parametrize(
    "text",
    [
        "f = open(__file__, 'rb', 0)\ndef answer(): return f.read(1) == b'f'",
        "import mmap\nm = mmap.mmap(-1, 1)\ndef answer():\n m[0] += 1\n return m[0] == 1",
        "import concurrent.futures as f\n(pool := f.ThreadPoolExecutor(1)).submit(int).result()\n"
        "def answer(): return pool.submit(bool, 1).result(30)",
        "import signal as s\ns.alarm(3600)\ndef answer(): return s.alarm(0) > 0",
        "import signal as s\ns.signal(s.SIGCHLD, s.SIG_IGN)\ndef answer(): return True",
    ],
    ids=["descriptor", "mapping", "thread", "timer", "children"],
)
def test_forks_share_nothing_that_an_import_has_made(install: Any, text: str) -> None:
    package = install(text)
    assert all(results(beginning_with(package, "package.answer()")))


@pytest.mark.parametrize(
    "text",
    [
        "import ctypes\nctypes.CDLL('libm.so.6').fesetround(0xC00)",
        "import numpy\nnumpy.seterr('raise')",
    ],
    ids=["rounding", "errors"],
)
def test_an_imports_arithmetic_reaches_no_other_task_of_its_graph(install: Any, text: str) -> None:
    package, ask = install(text), dask.delayed(lambda ten, _: (1 / ten, np.geterr()))
    task = dask.delayed(beginning_with(package, "True"))
    imported = dask.delayed(len)([task() for _ in range(TASKS)])
    seen = dask.compute(*(ask(10.0, imported) for _ in range(TASKS)), scheduler=tarn.scheduler)
    assert seen == ((0.1, np.geterr()),) * TASKS


def test_a_task_can_set_a_variable_for_its_import(install: Any) -> None:
    package = install("import os\nlevel = os.environ.get('MODEL_LEVEL')")

    def task() -> Any:
        os.environ["MODEL_LEVEL"] = "3"
        return package().level

    assert set(results(task)) == {"3"}


def test_a_plain_task_can_take_a_users_object() -> None:
    class Table:
        def __index__(self) -> int:
            sys.calls = getattr(sys, "calls", 0) + 1  # type: ignore[attr-defined]
            return sys.calls  # type: ignore[attr-defined]

    table = dask.delayed(Table)()
    looks = [dask.delayed(operator.index)(table) for _ in range(TASKS)]
    assert dask.compute(*looks, scheduler=tarn.scheduler) == (1,) * TASKS


def series() -> tuple[Any, xr.DataArray]:
    values = np.random.default_rng(0).random((40, 60, 50))
    stored = tarn.save(xr.DataArray(values, dims=("time", "y", "x")), new_name())
    return values, stored.chunk({"time": -1, "y": 2})


def test_numba_parallel_loop_gives_junk() -> None:
    """It once did. Nor may it be compiled for each chunk."""
    numba = pytest.importorskip("numba")

    def totals(series: Any) -> Any:
        out = np.empty(series.shape[:2])
        for y in numba.prange(series.shape[0]):
            for x in range(series.shape[1]):
                out[y, x] = series[y, x].sum()
        return out

    compiled, (values, chunked) = numba.njit(totals, parallel=True), series()
    sums = xr.apply_ufunc(
        compiled, chunked, input_core_dims=[["time"]], dask="parallelized", output_dtypes=[float]
    )
    np.testing.assert_allclose(tarn.save(sums, new_name()).values, values.sum(0))
    was_warm = results(lambda: (bool(compiled.signatures), compiled(np.ones((1, 1, 1))))[0])
    assert was_warm.count(False) <= 6


def test_numbagg_gives_the_programs_answer_and_is_not_compiled_for_each_chunk() -> None:
    numbagg, (values, chunked) = pytest.importorskip("numbagg"), series()
    smooth = chunked.rolling_exp(time=3).mean()
    expected = numbagg.move_exp_nanmean(values, alpha=0.5, axis=0)
    np.testing.assert_allclose(tarn.save(smooth, new_name()).values, expected)

    def was_warm() -> bool:
        cache = type(numbagg.move_exp_nanmean).gufunc
        before = cache.cache_info().misses
        numbagg.move_exp_nanmean(np.ones(2), alpha=0.5)
        return cache.cache_info().misses == before

    assert results(was_warm).count(False) <= 2 * 6


KERNELS = """import numba, numpy as np
from . import constants
GAINS = np.zeros(3)
def set_up():
    global GAINS
    GAINS = np.arange(3.0)
@numba.njit
def gained(x): return x * GAINS.sum()
@numba.njit
def offset(x): return gained(x) + constants.OFFSET
@numba.njit
def factorial(n): return constants.ONE if n < 2 else n * factorial(n - 1)
@numba.vectorize(["f8(f8)"])
def doubled(x): return 2 * x * constants.ONE
"""


@pytest.fixture(params=["own", "site-packages"])
def kernels(request: Any, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Any:
    pytest.importorskip("numba")
    (package := tmp_path / request.param / f"p{uuid.uuid4().hex}").mkdir(parents=True)
    (package / "__init__.py").touch()
    (package / "constants.py").write_text("OFFSET, ONE = 0, 1")
    (package / "kernels.py").write_text(KERNELS)
    monkeypatch.syspath_prepend(package.parent)
    return importlib.import_module(f"{package.name}.kernels")


def test_numba_compiles_with_the_globals_that_its_task_has_set(kernels: Any) -> None:
    def task() -> Any:
        kernels.set_up()
        kernels.constants.OFFSET = 10
        return kernels.offset(1.0), kernels.factorial(4), kernels.doubled(1.0)

    assert set(results(task, 9)) == {(13, 24, 2)}


def test_functions_that_share_one_of_numbas_never_miss_their_globals(kernels: Any) -> None:
    tasks = [dask.delayed(lambda: kernels.set_up() or kernels.gained(1.0))() for _ in range(9)]
    try:
        assert set(dask.compute(*tasks, scheduler=tarn.scheduler)) == {3}
    except RuntimeError as error:
        assert "Set the global in your program" in str(error) and "/own/" in kernels.__file__
