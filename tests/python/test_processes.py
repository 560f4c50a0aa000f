"""Interrupts, forks and the wheel."""

import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pytest
import tarn
from conftest import BUILD, TARN, new_name, run

SOURCES = Path(__file__).parents[2]


@contextmanager
def paused(cluster: Path) -> Iterator[None]:
    nodes = [int(file.read_text()) for file in cluster.glob("node-*.pid")]
    for node in nodes:
        os.kill(node, signal.SIGSTOP)
    try:
        # Each thread runs on until the signal has reached it.
        while set(run("ps", "-Lo", "state=", "-p", ",".join(map(str, nodes))).split()) != {"T"}:
            pass
        yield
    finally:
        for node in nodes:
            os.kill(node, signal.SIGCONT)


def test_ctrl_c_ends_a_call_that_cannot_finish(cluster: Path) -> None:
    array = tarn.create(new_name(), (1000, 1000))
    values = np.ones(array.shape)
    signal.signal(signal.SIGINT, signal.default_int_handler)
    for call in (lambda: array.sum(), lambda: array.__setitem__(..., values)):
        with paused(cluster), pytest.raises(KeyboardInterrupt):
            # The timer is a Python thread, so it can fire only if the call lets go of the GIL.
            threading.Timer(0.5, os.kill, [os.getpid(), signal.SIGINT]).start()
            call()
    assert array.sum() == 0
    array[...] = values
    assert array.sum() == 1e6


def test_ctrl_c_takes_under_50_ms(cluster: Path) -> None:
    array = tarn.create(new_name(), (1000, 1000))
    signal.signal(signal.SIGINT, signal.default_int_handler)
    sent: list[float] = []
    taken: list[float] = []

    def interrupt() -> None:
        sent.append(time.monotonic())
        os.kill(os.getpid(), signal.SIGINT)

    # A busy machine can delay any of them, so three in a row will do.
    with paused(cluster):
        while len(taken) < 3 or max(taken[-3:]) >= 0.05:
            assert len(taken) < 60, taken
            with pytest.raises(KeyboardInterrupt):
                threading.Timer(0.1 + len(taken) % 3 / 30, interrupt).start()
                array.sum()
            taken.append(time.monotonic() - sent[-1])


def test_no_call_is_made_until_an_interrupted_write_is_settled(cluster: Path) -> None:
    array = tarn.create(new_name(), 1)
    signal.signal(signal.SIGINT, signal.default_int_handler)
    with paused(cluster):
        with pytest.raises(KeyboardInterrupt):
            threading.Timer(0.5, os.kill, [os.getpid(), signal.SIGINT]).start()
            array[0] = 1
        with pytest.raises(tarn.Error, match="an interrupted write may yet be applied"):
            array[0] = 2
    assert array[0] in (0, 1)


def test_sigterm_ends_a_stalled_export_within_3_s(cluster: Path, tmp_path: Path) -> None:
    array = tarn.create(new_name(), (10**4, 1000, 1000), "f4")  # Far too large to finish.
    command = [str(TARN), "export", array.name, str(tmp_path / "out.nc"), "--compress=1"]

    def seconds_to_end() -> float:
        with subprocess.Popen(command) as export:
            while not any(tmp_path.iterdir()):
                assert export.poll() is None
            with paused(cluster):
                export.terminate()
                began = time.monotonic()
                assert export.wait(25) != 0  # It would give up by itself after 30 s.
                taken = time.monotonic() - began
        assert not any(tmp_path.iterdir())
        return taken

    assert any(seconds_to_end() < 3 for _ in range(5))  # A busy machine can delay some.


def test_an_export_whose_terminal_closes_leaves_no_file(tmp_path: Path) -> None:
    array = tarn.create(new_name(), (10**4, 1000, 1000), "f4")
    command = ["env", "--default-signal=HUP", str(TARN), "export", array.name]
    with subprocess.Popen([*command, tmp_path / "out.zarr"]) as export:
        while not any(tmp_path.iterdir()):
            assert export.poll() is None
        export.send_signal(signal.SIGHUP)
        assert export.wait() != 0
    assert not any(tmp_path.iterdir())


def test_a_forked_child_is_refused() -> None:
    array = tarn.create(new_name(), 1)
    if (child := os.fork()) == 0:
        try:
            array[0]
        except tarn.Error as error:
            os._exit(7 if "spawn" in str(error) else 1)
        finally:
            os._exit(2)
    assert os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]) == 7


def test_exit_while_a_call_is_dialling(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """OpenSSL, which Python loaded first, ends before the process does."""
    script = f"""
import ctypes, subprocess, threading
libc = ctypes.CDLL(None)
libc.__cxa_atexit(libc.sleep, 1, None)  # The last to run.
import ssl, tarn
array = tarn.create("a", 1)
subprocess.run(["{TARN}", "down", "--dir", "nodes"], check=True)
threading.Thread(target=lambda: array[0], daemon=True).start()
threading.Event().wait(0.1)
"""
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("TARN_CLUSTER", "nodes/cluster.toml")
    try:
        subprocess.run([TARN, "up", "--dir", "nodes", "--nodes", "3"], check=True)
        subprocess.run([sys.executable, "-c", script], check=True)
    finally:
        subprocess.run([TARN, "down", "--dir", "nodes"])


def test_the_wheel(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    monkeypatch.delenv("PYTHONPATH", raising=False)
    subprocess.run([sys.executable, SOURCES / "python/wheel_backend.py", BUILD, "."], check=True)
    run(sys.executable, "-m", "venv", "--system-site-packages", "venv")
    run("venv/bin/pip", "install", "--no-index", *Path().glob("*.whl"))

    monkeypatch.delenv("TARN_CLUSTER")
    run("venv/bin/tarn", "c++", SOURCES / "examples/histogram/main.cpp", "-o", "histogram")
    script = (
        "import tarn, xarray; print(tarn.open('histogram').sum(), tarn.prefix(),"
        "xarray.open_dataarray('histogram', engine='tarn').size)"
    )
    try:
        subprocess.run(["./histogram"], check=True)  # It starts a cluster of its own.
        printed = subprocess.check_output(["venv/bin/python", "-c", script], text=True)
    finally:
        run("venv/bin/tarn", "down", "--dir", "tarn-data")
    total, prefix, bins = printed.split()
    assert (total, bins) == ("1000000", "10")
    assert Path(prefix).is_relative_to(tmp_path)
    assert Path(prefix, "lib/cmake/tarn/tarn-config.cmake").exists()
    assert run("venv/bin/nightly", "--help")


def test_removing_an_array_leaves_another_users_its_coordinates(
    cluster: Path, tmp_path: Path
) -> None:
    """Ann can't list Bob's array, and its coordinates are too large to be kept in it."""

    def python_as(user: str, code: str) -> str:
        key = f"TARN_CLUSTER={tmp_path / user / 'cluster.toml'}"
        return run("env", key, sys.executable, "-c", "import numpy, tarn, xarray\n" + code)

    for user in ("ann", "bob"):
        run(TARN, "user", "key", user, "--to", tmp_path / user, "--dir", cluster)
    before = run(TARN, "ls", ".coordinates/")
    places = "numpy.random.default_rng(1).random(9000)"
    python_as("ann", f"tarn.save(xarray.DataArray(numpy.ones(9000), [('x', {places})]), 'anns')")
    run(TARN, "share", "anns", "bob")
    python_as("bob", "tarn.create('bobs', 9000, like=tarn.open('anns'))")
    python_as("ann", "tarn.remove('anns')")
    python_as("bob", f"assert (tarn.open('bobs').coords['x'] == {places}).all()")
    run(TARN, "rm", "bobs")
    assert run(TARN, "ls", ".coordinates/") == before
