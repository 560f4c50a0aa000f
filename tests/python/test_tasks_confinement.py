"""What confinement refuses a task, and the files that it looks at, never change an answer unseen."""

import contextlib
import ctypes
import glob
import importlib.util
import linecache
import os
import runpy
import shutil
import signal
import socket
import sqlite3
import subprocess
import sys
import tempfile
import threading
import uuid
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import dask
import numpy as np
import pytest
import tarn
from conftest import run


@pytest.fixture(autouse=True)
def without_witness() -> Iterator[None]:
    """The nodes must notice these by themselves."""
    with dask.config.set({"tarn.may-differ": True}):
        yield


def on_a_node(function: Callable[[], Any]) -> Any:
    return dask.delayed(function)().compute(scheduler=tarn.scheduler)


def ignoring_errors(function: Callable[[], Any]) -> Callable[[], Any]:
    def task() -> Any:
        with contextlib.suppress(OSError):
            function()

    return task


def in_c(name: str, *arguments: object) -> Any:
    return ctypes.CDLL(None)[name](*arguments)


def test_the_network_is_refused_by_name() -> None:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = listener.getsockname()
        for task in lambda: socket.socket().connect(address), lambda: socket.socket().bind(address):
            for form in task, ignoring_errors(task):
                with pytest.raises(PermissionError, match="socket, which confinement .* network"):
                    on_a_node(form)
        listener.setblocking(False)
        with pytest.raises(BlockingIOError):
            listener.accept()


REFUSED: dict[str, tuple[Callable[[], Any], str]] = {
    "system": (lambda: os.system("true"), "start a program"),
    "subprocess": (lambda: subprocess.run("true"), "start a program"),
    "spawn": (lambda: os.posix_spawn("/bin/true", ["true"], os.environ), "start a program"),
    "popen": (lambda: in_c("popen", b"true", b"r"), "start a program"),
    "fork": (lambda: os.fork() or os._exit(0), "confinement refuses"),
    "mode": (lambda: os.chmod(f"{tempfile.gettempdir()}/..", 0o700), "chmod"),
    "times": (lambda: os.utime(f"{tempfile.gettempdir()}/..", (1, 1)), "utimensat"),
    "link": (lambda: os.symlink("a", f"{tempfile.mkdtemp()}/b"), "symlink"),
    "memory file": (lambda: in_c("memfd_create", b"a", 0), "memfd_create"),
    "move": (
        lambda: os.rename(tempfile.mkstemp()[1], f"{Path(tempfile.gettempdir()).parent}/a"),
        "only in its temporary",
    ),
    "end": (lambda: os.kill(os.getpid(), signal.SIGTERM), "end or pause its own"),
}


@pytest.mark.parametrize("name", REFUSED)
def test_a_refusal_that_is_ignored_fails_the_computation(name: str) -> None:
    attempt, words = REFUSED[name]
    with pytest.raises((PermissionError, RuntimeError), match=words):
        on_a_node(ignoring_errors(attempt))
    assert on_a_node(lambda: 7) == 7


def test_a_write_that_c_code_is_refused_fails_the_computation(tmp_path: Path) -> None:
    with pytest.raises(PermissionError, match=f"{tmp_path}/log.*confinement"):
        on_a_node(lambda: in_c("fopen", f"{tmp_path}/log".encode(), b"a"))


def test_a_file_may_be_read_after_a_try_to_write_it_too(tmp_path: Path) -> None:
    """By Fortran's OPEN and by SQLite, which always do so. Other code means to write."""
    (file := tmp_path / "table").write_text("1")
    (source := tmp_path / "table.f90").write_text(
        f"integer function first()\nopen(9, file='{file}')\nread(9, *) first\nend"
    )
    run("gfortran", "-shared", "-fPIC", "-ffree-line-length-0", source, "-o", tmp_path / "table.so")
    sqlite3.connect(database := tmp_path / "stations").execute("create table stations(name)")
    assert on_a_node(lambda: ctypes.CDLL(f"{tmp_path}/table.so").first_()) == 1
    assert (
        on_a_node(lambda: sqlite3.connect(database).execute("select * from stations").fetchall())
        == []
    )
    for task in lambda: open(file, "r+"), lambda: in_c("fopen", bytes(file), b"r+b"):
        with pytest.raises(PermissionError, match="tried to change"):
            on_a_node(ignoring_errors(task))


def test_a_task_may_copy_move_and_unpack_its_temporary_files(tmp_path: Path) -> None:
    (file := tmp_path / "table").write_text("1")
    file.chmod(0o750)
    os.utime(file, (5, 7))
    archive = shutil.make_archive(f"{tmp_path}/all", "tar", tmp_path, "table")

    def task() -> Any:
        with tempfile.TemporaryDirectory() as one, tempfile.TemporaryDirectory() as other:
            shutil.unpack_archive(archive, f"{one}/unpacked")
            shutil.copy2(file, one)
            shutil.copytree(one, f"{other}/copied")
            os.rename(f"{one}/unpacked", f"{other}/moved")
            found = [(path.relative_to(other), path.stat()) for path in Path(other).rglob("table")]
            return sorted((path, facts.st_mode, facts.st_mtime) for path, facts in found)

    assert on_a_node(task) == task() != []


def test_no_bundle_finds_anothers_temporary_files() -> None:
    name = uuid.uuid4().hex

    def task() -> bool:
        was_there = (path := Path(tempfile.gettempdir(), name)).exists()
        path.touch()
        return was_there

    assert not any(
        dask.compute(*(dask.delayed(task)() for _ in range(24)), scheduler=tarn.scheduler)
    )


def test_a_task_gets_its_own_signals() -> None:
    def task() -> Any:
        got: list[object] = []
        signal.signal(signal.SIGUSR1, lambda *_: got.append("handled"))
        signal.raise_signal(signal.SIGUSR1)
        os.kill(os.getpid(), signal.SIGUSR1)
        os.kill(os.getpid(), 0)
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR2])
        other = threading.Thread(target=lambda: got.append(signal.sigwait([signal.SIGUSR2])))
        other.start()
        signal.pthread_kill(other.ident or 0, signal.SIGUSR2)
        other.join()
        return got

    assert on_a_node(task) == ["handled", "handled", signal.SIGUSR2]
    with pytest.raises(RuntimeError, match="Abort"):
        on_a_node(lambda: os.abort())


def test_a_task_may_use_its_own_descriptors_and_settings() -> None:
    def task() -> Any:
        os.umask(0o027)
        with tempfile.TemporaryDirectory() as folder:
            Path(folder, "a").write_text("text")
            shutil.copyfile(f"{folder}/a", f"{folder}/b")
            has_file = in_c("tmpfile") != 0
            return os.umask(0), Path(folder, "b").read_text(), has_file

    assert on_a_node(task) == (0o027, "text", True)


def test_a_task_may_touch_a_file_and_use_sqlite() -> None:
    def task() -> Any:
        with tempfile.TemporaryDirectory() as folder:
            Path(folder, "done").touch()
            with contextlib.closing(sqlite3.connect(f"{folder}/stations")) as database:
                database.execute("create table stations(name)")
            return sorted(os.listdir(folder))

    assert on_a_node(task) == ["done", "stations"]


def test_common_libraries_import_and_work(tmp_path: Path) -> None:
    wanted = "scipy.stats scipy.signal pandas netCDF4 h5py zarr matplotlib.pyplot numba"
    names = [one for one in wanted.split() if importlib.util.find_spec(one.split(".")[0])]

    def task() -> Any:
        import ctypes.util
        import getpass
        import platform

        import xarray as xr

        modules = {name: importlib.import_module(name) for name in names}
        platform.platform(), uuid.uuid1(), ctypes.util.find_library("m"), shutil.get_terminal_size()
        with contextlib.suppress(KeyError, OSError):
            getpass.getuser()
        values = xr.Dataset({"v": ("x", np.linalg.solve(np.eye(3), np.arange(3.0)))})
        with tempfile.TemporaryDirectory() as folder:
            values.to_netcdf(f"{folder}/a.nc")
            modules["h5py"].File(f"{folder}/a.nc").close()
            if plot := modules.get("matplotlib.pyplot"):
                plot.switch_backend("agg")
                plot.plot(values.v)
                plot.savefig(f"{folder}/a.png")
            read = xr.load_dataset(f"{folder}/a.nc").v.values
        total = eval("lambda a: a.sum()", {})  # numba would import the module of any other.
        return (modules["numba"].njit(total) if "numba" in modules else total)(read), repr(values)

    assert on_a_node(task)[0] == 3


LOOKS: dict[str, Callable[[str], Any]] = {
    "exists": lambda folder: os.path.exists(f"{folder}/only_here"),
    "only on the nodes": lambda folder: os.path.exists(f"{folder}/only_there"),
    "size": lambda folder: os.stat(f"{folder}/both").st_size,
    "access": lambda folder: os.access(f"{folder}/only_here", os.R_OK),
    "listing": lambda folder: sorted(os.listdir(folder)),
    "glob": lambda folder: glob.glob(f"{folder}/only_h*"),
    "from a folder": lambda folder: os.access("only_here", 0, dir_fd=os.open(folder, os.O_PATH)),
    "c": lambda folder: ctypes.CDLL(None).fopen(f"{folder}/only_here".encode(), b"r") != 0,
    "numpy": lambda folder: float(np.loadtxt(f"{folder}/both")),
    "home": lambda _: Path("~/both").expanduser().read_text(),
    "line": lambda folder: linecache.getline(f"{folder}/both", 1),
    "code": lambda folder: runpy.run_path(f"{folder}/both"),
    "relative": lambda _: Path("both").read_text(),
}


def test_a_file_that_differs_on_the_nodes_fails_the_computation(tmp_path: Path) -> None:
    """The program has another folder at one path, as it has on a local disk."""
    for name, only, both in ("local", "only_there", "1"), ("own", "only_here", "10"):
        (folder := tmp_path / name).mkdir()
        (folder / only).touch()
        (folder / "both").write_text(both)
        (folder / "copy").write_text("alike")
    script = f"""
import dask, os, sys, tarn
dask.config.set({{"tarn.may-differ": True}})
sys.path += {[str(folder) for folder in Path(__file__).parents[:2]]}
from test_tasks_confinement import LOOKS, on_a_node
os.chdir(folder := "{tmp_path}/local")
os.environ["HOME"] = folder
for name, look in LOOKS.items():
    try: print(name, on_a_node(lambda: look(folder)))
    except (PermissionError, tarn.Error) as error: assert folder in str(error), error
print(on_a_node(lambda: open("copy").read()), on_a_node(lambda: os.path.exists("nowhere")))
"""
    mount = f'mount --bind {tmp_path}/own {tmp_path}/local && exec "$@"'
    unshare = "unshare", "-m" if os.geteuid() == 0 else "-rm", "sh", "-c", mount, "sh"
    assert run(*unshare, sys.executable, "-Bc", script) == "alike False\n"


def test_a_file_of_the_programs_home_is_not_taken_for_absent(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("HOME", str(tmp_path))
    (tmp_path / "mask").touch()
    (tmp_path / ".settings").write_text("1")
    assert sorted(on_a_node(lambda: os.listdir(Path.home()))) == [".settings", "mask"]
    assert on_a_node(lambda: Path("~/.settings").expanduser().read_text()) == "1"
    assert not on_a_node(lambda: Path("~/other").expanduser().exists())
    with pytest.raises(PermissionError, match=f"{tmp_path}/.log"):
        on_a_node(ignoring_errors(lambda: Path("~/.log").expanduser().write_text("lost")))


@pytest.mark.parametrize("is_by_variable", [True, False])
def test_a_temporary_file_of_the_programs_is_not_taken_for_absent(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_by_variable: bool
) -> None:
    monkeypatch.setattr(tempfile, "tempdir", None if is_by_variable else str(tmp_path))
    if is_by_variable:
        monkeypatch.setenv("TMPDIR", str(tmp_path))
    for name in "only_here", "both":
        (tmp_path / name).write_text("1")

    def in_subfolder(folder: str) -> Any:
        os.makedirs(f"{folder}/masks", exist_ok=True)
        return os.listdir(f"{folder}/masks")

    (tmp_path / "masks").mkdir()
    looks = [LOOKS[name] for name in ("exists", "access", "glob", "from a folder", "c")]
    for look in *looks, in_subfolder, lambda folder: open(f"{folder}/both", "a").tell():
        with pytest.raises(PermissionError, match="though its program can"):
            on_a_node(lambda: look(tempfile.gettempdir()))

    def replace() -> Any:
        (file := Path(tempfile.gettempdir(), "both")).write_text("2")
        return file.read_text(), file.with_name("nowhere").exists()

    assert on_a_node(replace) == ("2", False)


def test_a_graph_is_not_blamed_for_the_files_of_an_earlier_one(tmp_path: Path) -> None:
    np.save(file := tmp_path / "a.npy", 1)
    loads = [dask.delayed(np.load)(str(file)) for _ in range(12)]
    assert sum(dask.compute(*loads, scheduler=tarn.scheduler)) == 12
    file.unlink()
    assert sum(dask.compute(*map(dask.delayed(abs), range(12)), scheduler=tarn.scheduler)) == 66
