"""A cluster of real nodes for the tests that are written in Python."""

import json
import os
import subprocess
import uuid
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import pytest

BUILD = Path(os.environ.get("TARN_BUILD", Path(__file__).parents[1] / "build"))
TARN = BUILD / "bin/tarn"
IS_SANITIZED = bool(os.environ.get("TARN_SANITIZE"))


def run(*command: object) -> str:
    """Returns what a command prints. It must succeed, and print no complaint."""
    done = subprocess.run([str(word) for word in command], capture_output=True, text=True)
    assert (done.returncode, done.stderr) == (0, "")
    return done.stdout


def refusal(*arguments: object) -> str:
    """Returns the message of a `tarn` command that must fail."""
    done = subprocess.run([TARN, *map(str, arguments)], capture_output=True, text=True)
    assert done.returncode == 1, done
    return done.stderr


def new_name() -> str:
    return f"{uuid.uuid4().hex}/v"


def imported(*files: Path, variable: str = "v") -> str:
    name = new_name()
    run(TARN, "import", *files, "--var", variable, "--as", name)
    return name


def stats(name: str) -> Any:
    return json.loads(run(TARN, "stats", name, "--json"))


@contextmanager
def local_cluster(folder: Path, nodes: int) -> Iterator[Path]:
    # The janitor's input closes when this process ends, however it ends.
    script = 'read _; "$0" down --dir "$1" && rm -rf "$1"'
    janitor = ["sh", "-c", script, str(TARN), str(folder)]
    with subprocess.Popen(
        janitor, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, start_new_session=True
    ):
        subprocess.run([TARN, "up", "--dir", folder, f"--nodes={nodes}", "--threads=2"], check=True)
        yield folder


@pytest.fixture(scope="session", autouse=True)
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    with local_cluster(tmp_path_factory.mktemp("cluster") / "nodes", 3) as folder:
        os.environ["TARN_CLUSTER"] = str(folder / "cluster.toml")
        yield folder


@pytest.fixture(scope="module")
def numpys_arithmetic() -> Iterator[None]:
    """For tests that take xarray's results for NumPy's. numbagg adds in another order."""
    import xarray as xr

    with xr.set_options(**dict.fromkeys({"use_numbagg"} & xr.get_options().keys(), False)):
        yield
