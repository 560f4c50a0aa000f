"""Growing arrays and coordinates that 0.2.0 stored open whole. release/README.md lists them."""

import shutil
import subprocess
import sys
import tarfile
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from conftest import IS_SANITIZED, TARN, run

PRELUDE = """
import numpy as np, pytest, subprocess, tarn
places, state = [], 1
for _ in range(6000):
    state = (state * 6364136223846793005 + 1442695040888963407) % 2**64
    places.append(float(state >> 11))

def check(name, days):
    array = tarn.open(name)
    assert list(array.coords["time"]) == list(range(days))
    assert list(array[:, 0]) == list(range(1, days + 1))
    assert name == "small" or list(array.coords["x"]) == places
    return array
"""
Python = Callable[[str, str], None]


@pytest.fixture(scope="module")
def python_as(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Python]:
    """The stored nodes take their keys and ports from a cluster that is made for that."""
    folder = tmp_path_factory.mktemp("release")
    donor, old = folder / "donor", folder / "old"
    subprocess.run([TARN, "up", "--dir", donor, "--nodes", "3", "--threads", "1"], check=True)
    run(TARN, "down", "--dir", donor)
    with tarfile.open(Path(__file__).parent / "release/nodes.tar.xz") as archive:
        archive.extractall(old)
    for file in [donor / "cluster.toml", *donor.glob("*.key")]:
        shutil.copy(file, old)

    def python(user: str, code: str) -> None:
        if IS_SANITIZED:
            pytest.skip("the nodes have opened their stores, but there is no Python package")
        key = f"TARN_CLUSTER={folder / user / 'cluster.toml'}"
        run("env", key, sys.executable, "-c", PRELUDE + code)

    try:
        run(TARN, "restore", "--adopt", "--with-shares", "--dir", old)
        subprocess.run([TARN, "up", "--dir", old], check=True)
        for user in ("ann", "bob"):
            run(TARN, "user", "key", user, "--to", folder / user, "--dir", old)
        yield python
    finally:
        run(TARN, "down", "--dir", old)


@pytest.mark.parametrize("name, days", [("small", 2), ("large", 2), ("operators", 3)])
def test_grown_arrays_have_their_days_and_grow_on(python_as: Python, name: str, days: int) -> None:
    day = f"np.full((1, 6000), {days + 1}), coords=dict(time=[{days}])"
    python_as("ann", f"check({name!r}, {days}).append({day}); check({name!r}, {days + 1})")


def test_shared_coordinates_are_there_for_all_who_have_them(python_as: Python) -> None:
    python_as("ann", "assert list(tarn.open('derived').coords['x']) == places")
    python_as("bob", "assert list(tarn.open('large').coords['x']) == places")


def test_an_unfinished_extension_leaves_no_trace(python_as: Python, tmp_path: Path) -> None:
    run(TARN, "c++", Path(__file__).parent / "program/blank_days.cpp", "-o", tmp_path / "blank")
    for name in ("never-shown", "died"):
        python_as(
            "ann",
            f"assert tarn.open({name!r}).shape == (1, 4)\n"
            f"for _ in range(3): subprocess.run([{str(tmp_path / 'blank')!r}, {name!r}])\n"
            f"assert tarn.open({name!r})[...].tolist() == [[0] * 4] * 4",
        )


def test_lost_coordinates_are_an_error_and_the_values_remain(python_as: Python) -> None:
    python_as(
        "ann",
        "array = tarn.open('dangling')\n"
        "assert array[0] == 5\n"
        "with pytest.raises(tarn.Error, match='--unset tarn:field'): array.coords",
    )


def test_a_users_array_under_a_reserved_prefix_is_listed(python_as: Python) -> None:
    python_as(
        "ann",
        "assert '.pending/results' in tarn.names()\n"
        "tarn.rename('.pending/results', 'results')\n"
        "assert tarn.open('results')[0] == 7",
    )
