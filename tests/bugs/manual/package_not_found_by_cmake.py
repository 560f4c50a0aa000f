"""find_package(tarn) works through a link to the installation's lib, as /lib is on Debian 12."""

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
