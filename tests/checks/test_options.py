"""The build's options."""

import re
import subprocess
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).parents[2]


@pytest.mark.parametrize("python", ["ON", "OFF"])
def test_it_configures_without_tests(tmp_path: Path, python: str) -> None:
    options = ["-DTARN_TESTS=OFF", f"-DTARN_PYTHON={python}"]
    subprocess.run(["cmake", "-G", "Ninja", "-S", REPOSITORY, "-B", tmp_path, *options], check=True)
    commands = subprocess.check_output(["ninja", "-C", tmp_path, "-t", "commands"], text=True)
    assert " -o bin/tarn-node " in commands
    assert f" -c {REPOSITORY}/tests/" not in commands
    # CMake takes a target that it lacks for a library of the system.
    assert re.findall(r" -ltarn\S*", commands) == []
