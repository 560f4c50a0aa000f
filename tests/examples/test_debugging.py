"""Builds the debugging example as a user would, and finds its bug in each way."""

import os
import subprocess
from pathlib import Path

import pytest
from conftest import IS_SANITIZED, TARN, run

SOURCE = Path(__file__).parents[2] / "examples/debugging/main.cpp"
OVERRUN = """
#include <tarn/tarn.hpp>
int main(int count, char**) {
  return tarn::reduce(tarn::Domain{100}, tarn::sum, [=](tarn::Index i) {
    const std::vector<int> levels(count > 1 ? 50 : 100);
    return levels.data()[i];
  });
}
"""


def attempt(*command: object, **variables: str) -> subprocess.CompletedProcess[str]:
    words = [str(word) for word in command]
    return subprocess.run(words, env={**os.environ, **variables}, capture_output=True, text=True)


@pytest.fixture(scope="module")
def rain(tmp_path_factory: pytest.TempPathFactory) -> Path:
    program = tmp_path_factory.mktemp("debugging") / "rain"
    run(TARN, "c++", "-g", "-Og", SOURCE, "-o", program)
    return program


def test_output_assert_and_backtrace_reach_the_caller(rain: Path) -> None:
    done = attempt(rain)
    assert (done.returncode, done.stdout) == (1, "gauge 417 reads -999\n")
    first, innermost, body = done.stderr.splitlines()[:3]
    assert f"at index (417), assert(inches >= 0) failed at {SOURCE}:11" in first
    assert innermost == f"    in millimetres(double) at {SOURCE}:11"
    assert body.endswith(f"{SOURCE}:24")


def test_both_ways_give_one_answer(rain: Path) -> None:
    assert attempt(rain, 1000, -1, TARN_DEBUG="1").stdout == run(rain, 1000, -1) == "25374.6 mm\n"


@pytest.mark.skipif(IS_SANITIZED, reason="a sanitizer hides the arguments from gdb")
def test_a_breakpoint_fires(rain: Path) -> None:
    commands = ["break millimetres if inches < 0", "run", "up", "print i"]
    options = [word for command in commands for word in ("-ex", command)]
    done = attempt("gdb", "-nx", "-batch", *options, rain, TARN_DEBUG="1")
    assert "millimetres (inches=-999)" in done.stdout and "$1 = 417" in done.stdout


@pytest.mark.skipif(IS_SANITIZED, reason="bodies stay on workers if Tarn is sanitized too")
def test_a_sanitizer_sees_bodies_unasked(tmp_path: Path) -> None:
    (tmp_path / "overrun.cpp").write_text(OVERRUN)
    program = tmp_path / "overrun"
    run(TARN, "c++", "-g", "-O0", "-fsanitize=address", tmp_path / "overrun.cpp", "-o", program)
    assert run(program) == ""
    report = attempt(program, "short").stderr
    assert "heap-buffer-overflow" in report and "overrun.cpp:6" in report
