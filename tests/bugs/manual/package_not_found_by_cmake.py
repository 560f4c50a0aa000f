"""With the Debian package, find_package(tarn) gives a broken target if PATH has /bin before /usr/bin.

Promise: docs/start/install.md: with the package, the three lines of CMake work with no CMAKE_PREFIX_PATH.
What happens: on Debian 12 /lib is a link to usr/lib, and CMake searches the prefixes of PATH in order. It finds
/lib/cmake/tarn, takes / for the installation, and stops: 'Imported target "tarn::tarn" includes non-existent path "//include"'.
The case needs no package: it makes a root whose lib is such a link.
Expected: the project configures, as it does with the real prefix (the control).
How often: every time.
Cause: cmake/tarn-config.cmake.in goes three folders up with ABSOLUTE, not REALPATH.
"""

# Open bug: expected to fail.

from rig import BIN, SCRATCH, run, undecided, verdict

(SCRATCH / "root").mkdir()
(SCRATCH / "root/lib").symlink_to(BIN.parent / "lib")
(SCRATCH / "heat.cpp").write_text("#include <tarn/tarn.hpp>\nint main() {}\n")
(SCRATCH / "CMakeLists.txt").write_text(
    """cmake_minimum_required(VERSION 3.25)
project(heat CXX)
find_package(tarn REQUIRED)
add_executable(heat heat.cpp)
target_link_libraries(heat PRIVATE tarn::tarn)
"""
)
if (control := run("cmake", "-B", "control", f"-DCMAKE_PREFIX_PATH={BIN.parent}")).returncode:
    undecided(f"the control: {control.stderr[:200]}")
done = run("cmake", "-B", "build", f"-DCMAKE_PREFIX_PATH={SCRATCH}/root")
verdict(
    done.returncode == 0,
    f"through a link to lib, cmake exited with {done.returncode}: {done.stderr[:160]}",
)
