"""A graph gives the same bits whatever ends meanwhile, and stops when it is interrupted."""

import contextlib
import ctypes
import os
import resource
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import dask
import numpy as np
import pytest
import tarn
import xarray as xr
from conftest import TARN, new_name, run

PR_SET_NAME = 15
LIBRARY = """
import itertools, random
calls = itertools.count(random.randrange(100))
"""

dask.config.set({"tarn.may-differ": ["disturb"]})  # It keeps state on purpose.


def children_of(pid: int) -> list[int]:
    try:
        lists = [file.read_text() for file in Path(f"/proc/{pid}/task").glob("*/children")]
    except OSError:
        return []
    return [int(child) for children in lists for child in children.split()]


def family_of(cluster: Path) -> list[list[int]]:
    """The nodes, their workers, keepers, interpreters, warm copies and forks."""
    generations = [[int(file.read_text()) for file in sorted(cluster.glob("node-*.pid"))]]
    for _ in range(5):
        generations.append([child for pid in generations[-1] for child in children_of(pid)])
    return generations


def await_that(holds: Callable[[], Any]) -> Any:
    """Gives what it found, which a second look might miss."""
    deadline = time.monotonic() + 120
    while not (found := holds()):
        assert time.monotonic() < deadline
        time.sleep(0.02)
    return found


@pytest.fixture(scope="module")
def library(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Any]:
    """An installed module that keeps state."""
    folder = tmp_path_factory.mktemp("site") / "site-packages"
    folder.mkdir()
    (folder / "counting.py").write_text(LIBRARY)
    sys.path.append(str(folder))
    yield __import__("counting")
    sys.path.remove(str(folder))


def wayward(stored: xr.DataArray, library: Any, gate: Path, waiting_at: float) -> xr.DataArray:
    """Its functions draw random numbers and keep state. A late one waits until `gate` exists."""
    seen: list[int] = []

    def disturb(block: Any, is_late: bool) -> Any:
        seen.append(next(library.calls))
        while is_late and block.size and not gate.exists():
            time.sleep(waiting_at)
        drawn = np.random.rand() + np.random.default_rng().random(block.shape)
        return block + drawn + seen[-1] + len(seen)

    early = stored.chunk({"time": 10}).data.map_blocks(disturb, False, dtype=float)
    series = (early - early.mean(0)).rechunk((-1, 4, -1)).cumsum(0)
    return stored.copy(data=series.map_blocks(disturb, True, dtype=float))


@pytest.mark.parametrize("victim", ["fork", "copy", "interpreter", "keeper", "worker", "node"])
def test_the_same_bits_after_a_kill(
    victim: str, cluster: Path, library: Any, tmp_path: Path
) -> None:
    import random

    values = np.random.default_rng(0).random((120, 32, 100))
    stored = tarn.save(xr.DataArray(values, dims=("time", "y", "x")), new_name())
    result = wayward(stored, library, gate := tmp_path / "gate", 0.01)

    def saved() -> Any:
        random.seed(1)
        return tarn.save(result, new_name()).values

    def is_at_gate() -> bool:
        forks = family_of(cluster)[5]
        time.sleep(0.3)
        return len(forks) >= 3 and forks == family_of(cluster)[5]

    with ThreadPoolExecutor() as threads:
        disturbed = threads.submit(saved)
        try:
            await_that(lambda: is_at_gate() or disturbed.done())
            family = family_of(cluster)
            generation = ["node", "worker", "keeper", "interpreter", "copy", "fork"].index(victim)
            os.kill(family[generation][-1], signal.SIGKILL)
        finally:
            gate.touch()
        assert disturbed.result().tobytes() == saved().tobytes()
    if victim == "node":
        subprocess.run([TARN, "up", "--dir", cluster], check=True)
    random.seed(2)
    assert not np.array_equal(tarn.load(result), disturbed.result())


@pytest.mark.parametrize("event", ["kill", "write"])
def test_a_long_graph_keeps_its_legs_unless_its_input_changes(
    event: str, cluster: Path, tmp_path: Path
) -> None:
    """A leg has 768 bundles here. Only the last has a function that waits."""
    source, gate = tarn.create(new_name(), 800), tmp_path / "gate"

    def wait(block: Any) -> Any:
        ctypes.CDLL(None).prctl(PR_SET_NAME, b"waiting")
        while not gate.exists():
            time.sleep(0.01)
        return block

    def stamped(block: Any) -> Any:
        return block + time.time()

    chunks = tarn.open_dataarray(source.name, chunks=1).data
    parts = [(chunks[:1], stamped), (chunks[1:-1], np.positive), (chunks[-1:], wait)]
    result = np.concatenate([one.map_blocks(f, meta=np.ones(0)) for one, f in parts])

    def waiting_forks() -> list[int]:
        with contextlib.suppress(OSError):
            forks = family_of(cluster)[5]
            return [one for one in forks if Path(f"/proc/{one}/comm").read_text() == "waiting\n"]
        return []

    with ThreadPoolExecutor() as threads:
        saving = threads.submit(lambda: tarn.save(xr.DataArray(result, dims="x"), new_name()))
        try:
            forks = await_that(lambda: waiting_forks() or saving.done())
            assert not saving.done(), saving.exception()
            moment = time.time()
            if event == "kill":
                os.kill(forks[0], signal.SIGKILL)
            else:
                source[1] = 1  # A loop of this program's would wait for the task's thread.
        finally:
            gate.touch()
        values = saving.result().values
    assert (values[0] < moment) == (event == "kill")
    assert values[1] == (event == "write") and not values[2:].any()


@pytest.mark.parametrize("count, said", [(1, "45"), (3, "cannot start Python on a node: File too")])
def test_a_node_that_cannot_start_python_is_left_out(cluster: Path, count: int, said: str) -> None:
    script = """
import dask.array, tarn
try:
    print(dask.array.arange(10, chunks=1).sum().compute(scheduler=tarn.scheduler))
except tarn.Error as error:
    print(error)
"""
    with contextlib.ExitStack() as stack:
        for node in family_of(cluster)[0][:count]:
            usual = resource.prlimit(node, resource.RLIMIT_FSIZE)
            stack.callback(resource.prlimit, node, resource.RLIMIT_FSIZE, usual)
            resource.prlimit(node, resource.RLIMIT_FSIZE, (8 << 30, usual[1]))
        assert said in run(sys.executable, "-c", script)


def test_an_interrupt_ends_the_tasks_and_the_next_call_runs(cluster: Path) -> None:
    stored = tarn.save(xr.DataArray(np.ones((12, 5)), dims=("time", "x")), new_name()).chunk(2)
    endless = stored.copy(data=stored.data.map_blocks(lambda _: time.sleep(1e6), meta=np.ones(0)))

    def interrupt() -> None:
        await_that(lambda: len(family_of(cluster)[5]) >= 3)
        os.kill(os.getpid(), signal.SIGINT)

    signal.signal(signal.SIGINT, signal.default_int_handler)
    with pytest.raises(KeyboardInterrupt):
        threading.Thread(target=interrupt).start()
        tarn.save(endless, "endless")
    await_that(lambda: not family_of(cluster)[5])
    assert stored.sum() == 60 and not tarn.names("endless")


def test_interpreters_end_with_their_program(cluster: Path) -> None:
    script = """
import dask, tarn, time
dask.delayed(lambda: time.sleep(1e6))().compute(scheduler=tarn.scheduler)
"""
    with subprocess.Popen([sys.executable, "-c", script]) as program:
        try:
            (fork,) = await_that(lambda: family_of(cluster)[5])
        finally:
            program.kill()
    await_that(lambda: not Path(f"/proc/{fork}").exists())


def test_a_user_runs_tasks_too(cluster: Path, tmp_path: Path) -> None:
    """The node lends a user's interpreter only the system's files."""
    run(TARN, "user", "key", "ann", "--to", tmp_path / "ann", "--dir", cluster)
    (secret := tmp_path / "secret").write_text("")
    script = f"""
import dask, os, sys, tarn
def is_readable():
    try:
        return open({str(secret)!r}).readable()
    except PermissionError:
        return False
try:
    print(dask.delayed(is_readable)().compute(scheduler=tarn.scheduler))
except PermissionError as error:
    print(error.filename)
except tarn.Error as error:
    print(error)
"""
    key = f"TARN_CLUSTER={tmp_path / 'ann/cluster.toml'}"
    said = run("env", key, sys.executable, "-c", script)
    assert said == f"{secret}\n" if sys.prefix == "/usr" else "--allow-read" in said


def test_a_notebook_shows_progress() -> None:
    script = """
import dask, tarn, time
dask.delayed(time.sleep)(100).compute(scheduler=tarn.scheduler)
"""
    command, kernel = [sys.executable, "-c", script], {"JPY_PARENT_PID": str(os.getpid())}
    with subprocess.Popen(
        command, env=os.environ | kernel, stderr=subprocess.PIPE, text=True
    ) as one:
        try:
            assert any("s, the computation at <string>:3" in line for line in one.stderr or [])
        finally:
            one.kill()
