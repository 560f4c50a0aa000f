"""A fork of the program runs a few tasks again. It finds what differs, and changes nothing."""

import concurrent.futures
import contextlib
import ctypes
import importlib
import os
import random
import signal
import tempfile
import threading
import time
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

import dask
import numpy as np
import pytest
import tarn
import xarray as xr
from conftest import new_name, run
from tarn._graphs import forks


@pytest.fixture
def package(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Any:
    """It is installed, so only the program has this `gain`."""
    (site := tmp_path / "site-packages").mkdir()
    (site / f"{(name := 'p' + uuid.uuid4().hex)}.py").write_text("gain = 1")
    monkeypatch.syspath_prepend(site)
    vars(module := importlib.import_module(name))["gain"] = 1.0002
    return module


def by_day(function: Callable[[Any], Any], values: Any = np.full(9, 280, "f4")) -> Any:
    days = tarn.save(xr.DataArray(values, dims="time"), new_name()).chunk(1)
    return days.copy(data=days.data.map_blocks(function, meta=values[:0]))


def refusal(name: str) -> Any:
    return pytest.raises(RuntimeError, match=f"^{name} gives another result on the nodes")


def test_a_difference_saves_nothing_and_its_advice_works(package: Any) -> None:
    def scaled(chunk: Any) -> Any:
        return chunk * np.float32(package.gain)

    with refusal("scaled") as raised:
        tarn.save(result := by_day(scaled), name := new_name())
    assert not tarn.names(name)
    with eval(str(raised.value).rpartition("call ")[2]):
        assert result.values.tolist() == [280] * 9


@pytest.mark.parametrize("nothing", [np.nan, 0])
def test_chunks_that_hold_data_are_found(package: Any, nothing: float) -> None:
    (values := np.full(9, nothing, float))[2] = 280
    with refusal("<lambda>"):
        by_day(lambda chunk: chunk * package.gain, values).sum().compute()


def test_a_difference_is_found_beside_a_time_and_after_a_draw(package: Any) -> None:
    def report() -> Any:
        return {"at": time.time(), "value": package.gain * np.random.default_rng().random()}

    with refusal("report"):
        dask.delayed(report)().compute(scheduler=tarn.scheduler)


def test_what_only_the_program_would_reject_is_refused(package: Any) -> None:
    def checked() -> None:
        assert package.gain == 1

    with refusal("checked"):
        dask.delayed(checked)().compute(scheduler=tarn.scheduler)


NOISE = """
real(8) function own()
  integer(8), save :: state = 1
  state = mod(state * 16807, 2147483647_8)
  own = state
end
real(8) function fortrans()
  call random_number(fortrans)
end
real(8) function older()
  older = rand()
end
"""


def test_no_two_tasks_draw_the_same_in_compiled_code(tmp_path: Path) -> None:
    (source := tmp_path / "noise.f90").write_text(NOISE)
    run("gfortran", "-shared", "-fPIC", source, "-o", file := tmp_path / "noise.so")
    library, system = ctypes.CDLL(str(file)), ctypes.CDLL("libc.so.6")

    def noise(draw: Any) -> list[float]:
        draw.restype = ctypes.c_double
        random.seed(1)
        return list(by_day(lambda chunk: chunk * 0 + draw(), np.ones(9)).values)

    for draw in library.fortrans_, library.older_, system.drand48:
        assert len(set(numbers := noise(draw))) == 9 and noise(draw) == numbers
    with refusal("<lambda>"):
        noise(library.own_)


def test_a_difference_is_found_once_numba_has_threads(package: Any) -> None:
    numba = pytest.importorskip("numba")
    total = numba.njit(lambda values: (values + values).sum(), parallel=True)
    assert total(np.ones(9)) == 18
    with refusal("<lambda>"):
        by_day(lambda chunk: chunk * package.gain, np.ones(3)).compute()


@pytest.mark.parametrize("is_input", [True, False])
def test_sums_go_in_the_same_order_in_any_view(is_input: bool) -> None:
    values = (280 + np.random.default_rng(0).normal(size=(2000, 8, 8))).astype("f4")
    turned = values.transpose(1, 2, 0)
    spread = np.broadcast_to(values[:, :1], values.shape)
    windows = np.lib.stride_tricks.sliding_window_view(values[:, 0], 200, 0)

    def anomalies(view: Any) -> Any:
        return [view - view.mean(axes, keepdims=True) for axes in (None, 0, -1, (0, 1), (1, 2))]

    for view in turned, turned[:, 1:7], turned[::-1, :, ::2], values[:, :7], spread, windows:
        if is_input:
            task = dask.delayed(anomalies)(dask.delayed(lambda: view)())
        else:
            task = dask.delayed(lambda: anomalies(view))()
        assert all(map(np.array_equal, task.compute(scheduler=tarn.scheduler), anomalies(view)))


def test_right_programs_pass() -> None:
    def in_pool(chunk: Any) -> Any:
        with concurrent.futures.ThreadPoolExecutor(2) as pool:
            return pool.submit(np.sqrt, chunk).result()

    functions = [
        in_pool,
        lambda chunk: chunk + int(time.time()) % 100,
        lambda chunk: chunk + os.urandom(1)[0] % 2,
        lambda chunk: chunk + len(tempfile.mkdtemp()) * 0 + random.random() + np.random.rand(),
    ]
    assert all(by_day(function).values.min() > 0 for function in functions)


def test_the_fork_changes_nothing_of_the_programs(tmp_path: Path, capfd: Any) -> None:
    (file := tmp_path / "table").write_bytes(b"12345678")
    opened, program = os.open(file, os.O_RDWR), os.getpid()
    mapped, large = np.memmap(file, "u1", "r+"), np.memmap(
        tmp_path / "large", "u1", "w+", shape=1 << 21
    )

    def meddle(_: object) -> Any:
        forks.confine(f"{tmp_path}/own")
        changes: list[Callable[[], object]] = [
            lambda: file.write_text("0"),
            lambda: os.pwrite(opened, b"0", 0),
            lambda: os.write(1, b"0"),
            lambda: file.chmod(0),
            lambda: os.truncate(file, 0),
            lambda: os.kill(program, signal.SIGTERM),
            lambda: mapped.fill(0),
            file.unlink,
        ]
        for change in changes:
            with contextlib.suppress(OSError):
                change()
        return os.read(opened, 4)

    before = file.stat()
    with forks.Fork(meddle) as fork:
        assert fork.ask(None, 60, 60) == b"1234"
    with forks.Fork(lambda folder: (forks.confine(folder), large.fill(1))) as fork:  # type: ignore
        assert fork.ask(f"{tmp_path}/other", 60, 60) is None
    assert (file.stat().st_ctime_ns, os.read(opened, 9)) == (before.st_ctime_ns, b"12345678")
    assert capfd.readouterr().out == "" and not large.any()
    os.close(opened)


def test_a_lock_that_the_fork_has_lost_holds_nothing_up() -> None:
    def locked(lock: Any = threading.Lock()) -> int:
        with lock:
            return 1

    with locked.__defaults__[0]:  # type: ignore[index]
        assert dask.delayed(locked)().compute(scheduler=tarn.scheduler) == 1


def test_a_pool_or_a_lock_that_the_fork_has_lost_hides_nothing(package: Any) -> None:
    def pooled() -> Any:
        if not hasattr(package, "pool"):
            package.pool, package.lock = concurrent.futures.ThreadPoolExecutor(1), threading.Lock()
        with package.lock:
            return package.pool.submit(lambda: package.gain).result()

    pooled()
    with package.lock, refusal("pooled"):
        dask.delayed(pooled)().compute(scheduler=tarn.scheduler)


@pytest.mark.parametrize("end", [signal.pause, lambda: os._exit(1), lambda: None + 1])  # type: ignore
def test_a_function_that_a_fork_cannot_run_is_named_and_hides_no_other(
    package: Any, end: Any
) -> None:
    def stuck() -> None:
        if package.gain != 1:
            end()

    def scaled() -> Any:
        return package.gain

    with pytest.warns(RuntimeWarning, match="^stuck .*could not be run"):
        dask.delayed(stuck)().compute(scheduler=tarn.scheduler)
    with refusal("scaled"):
        dask.compute(
            *(dask.delayed(one)() for one in (stuck, scaled, stuck)), scheduler=tarn.scheduler
        )
