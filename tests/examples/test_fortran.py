"""Builds the Fortran example as a user would, and checks it against NumPy."""

import struct
import subprocess
from pathlib import Path

import numpy as np
import pytest
from conftest import BUILD, IS_SANITIZED, TARN, run

EXAMPLE = Path(__file__).parents[2] / "examples/fortran"
PROJECT = f"""
cmake_minimum_required(VERSION 3.25)
project(vapour CXX Fortran)
find_package(tarn REQUIRED)
add_executable(vapour {EXAMPLE}/main.cpp {EXAMPLE}/physics.f90)
target_link_libraries(vapour PRIVATE tarn::tarn)
"""

pytestmark = pytest.mark.skipif(IS_SANITIZED, reason="a sanitizer replaces malloc")


def expected(entries: int) -> str:
    kelvin = np.linspace(200, 330, entries + 1)
    table = 611.2 * np.exp(17.67 * (kelvin - 273.15) / (kelvin - 273.15 + 243.5))
    north = 2 * np.arange(180) / 180 - 1
    return f"mean {np.interp(303 - 50 * north**2, kelvin, table).mean():.3f} Pa\n"


@pytest.fixture(scope="module")
def vapour(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("fortran")
    sources = [EXAMPLE / "physics.f90", EXAMPLE / "main.cpp"]
    command = [str(word) for word in (TARN, "c++", *sources, "-o", "vapour")]
    done = subprocess.run(command, cwd=folder, capture_output=True, text=True)
    assert (done.returncode, done.stderr) == (0, "")
    return folder / "vapour"


@pytest.mark.parametrize("entries", [13, 1_000_000])
def test_a_table_that_main_allocated(vapour: Path, entries: int) -> None:
    assert run(vapour, 180, entries) == expected(entries)


def test_stop_gives_its_text_and_iteration(vapour: Path) -> None:
    done = subprocess.run([vapour, "180", "13", "340"], capture_output=True, text=True)
    assert done.returncode == 1
    assert "at index (50, 0), the body reached STOP 'temperature outside the table'" in done.stderr


def test_column_physics(tmp_path: Path) -> None:
    sources = [EXAMPLE / "column.f90", EXAMPLE / "convection.cpp"]
    subprocess.run([TARN, "c++", *sources, "-o", "convection"], cwd=tmp_path, check=True)
    theta = np.arange(40.0)
    theta[0] += 45
    # A level is mixed if it is colder than the mean of those beneath it.
    depth = 1 + np.sum(theta[1:] < np.cumsum(theta)[:-1] / np.arange(1, 40))
    said = run(tmp_path / "convection")
    assert said == f"0 levels mix at the pole, and {depth} at the equator\n"


def test_cmake_inlines_nothing_at_link_time(tmp_path: Path) -> None:
    (tmp_path / "CMakeLists.txt").write_text(PROJECT)
    options = [f"-DCMAKE_PREFIX_PATH={BUILD}", "-DCMAKE_INTERPROCEDURAL_OPTIMIZATION=ON"]
    run("cmake", "-GNinja", "-S", tmp_path, "-B", tmp_path, *options)
    assert "-flto" in run("cmake", "--build", tmp_path, "--verbose")
    objects = list((tmp_path / "CMakeFiles/vapour.dir").rglob("*.o"))
    assert len(objects) == 2 and not any(b".gnu.lto_" in path.read_bytes() for path in objects)
    assert run(tmp_path / "vapour") == expected(1300)


def test_the_cmake_package(tmp_path: Path) -> None:
    (tmp_path / "CMakeLists.txt").write_text(PROJECT)
    run("cmake", "-GNinja", "-S", tmp_path, "-B", tmp_path, f"-DCMAKE_PREFIX_PATH={BUILD}")
    printed = run("cmake", "--build", tmp_path, "--verbose")
    assert "-frecursive" in printed and "arning" not in printed
    assert run(tmp_path / "vapour") == expected(1300)


READER = """
real(c_double) function first_entry() bind(c)
  use iso_c_binding
  integer :: unit
  open(newunit=unit, file='FOLDER/table.bin', form='unformatted', action='read', status='old')
  read(unit) first_entry
  close(unit)
end function

program model
  interface
    subroutine report() bind(c)
    end subroutine
  end interface
  call report()
end program
"""
REPORT = """
#include <cstdio>
#include <tarn/tarn.hpp>
extern "C" double first_entry();
extern "C" void report() {
  std::printf("%g", tarn::reduce(tarn::Domain(1), tarn::sum, [](tarn::Index) { return first_entry(); }));
}
"""


def test_a_main_program_sets_the_byte_order_for_bodies(tmp_path: Path) -> None:
    (tmp_path / "table.bin").write_bytes(struct.pack(">qdq", 8, 2.5, 8))
    (tmp_path / "model.f90").write_text(READER.replace("FOLDER", str(tmp_path)))
    (tmp_path / "report.cpp").write_text(REPORT)
    flags = ["-fconvert=big-endian", "-frecord-marker=8", "-ffree-line-length-none"]
    run("gfortran", *flags, "-fPIC", "-c", tmp_path / "model.f90", "-o", tmp_path / "model.o")
    run(
        TARN,
        "c++",
        tmp_path / "report.cpp",
        tmp_path / "model.o",
        "-lgfortran",
        "-o",
        tmp_path / "model",
    )
    done = subprocess.run([tmp_path / "model"], capture_output=True, text=True)
    assert (done.returncode, done.stdout) == (0, "2.5")
    (note,) = done.stderr.splitlines()
    assert "runs serially, on one thread: its body opens a Fortran unit" in note
