"""If the name of a program's own shared library begins with "libtarn_", bodies silently see its globals as they were before main.

Promise: docs/program/loops.md, globals "of the program and of its libraries have the values that `main` gave them, or else the
loop fails". The manual reserves no names.
What happens: the physics is in a library, as from CMake's `add_library(tarn_physics SHARED ...)`. main sets its time step to 0.25,
and bodies compute with the initial 1: the sum is 1000 where it should be 250, with no error. So it is with every library that
this one links. The same code as libphysics.so is right (the control).
Expected: 250, or an error.
How often: every time.
Cause: src/worker/globals/objects.cpp, is_tarns(), goes by the prefix of the file's name, and program_objects() then leaves out
that library and all that it needs. kind_of() likewise sorts libraries by name.
"""

# Open bug: expected to fail.

from rig import SCRATCH, Cluster, must, program, undecided, verdict

(SCRATCH / "physics.cpp").write_text(
    "static double dt = 1;\nvoid set_step(double v) { dt = v; }\ndouble advance(double x) { return x * dt; }\n"
)
MAIN = r"""
#include <cstdio>
#include <tarn/tarn.hpp>
void set_step(double);
double advance(double);
int main() try {
  set_step(0.25);
  std::printf("%g\n", tarn::reduce(tarn::Domain{1000}, tarn::sum, [](tarn::Index) { return advance(1); }));
} catch (const tarn::Error& error) {
  std::printf("error: %s\n", error.what());
}
"""
cluster = Cluster()


def total(name: str) -> str:
    must("g++", "-shared", "-fPIC", "physics.cpp", "-o", f"lib{name}.so")
    return cluster.run(
        program(MAIN, f"-L{SCRATCH}", f"-l{name}", f"-Wl,-rpath,{SCRATCH}", name=f"with-{name}")
    ).stdout.strip()


if (control := total("physics")) != "250":
    undecided(f"the control gave {control}")
said = total("tarn_physics")
verdict(
    said == "250" or said.startswith("error"),
    f"with libtarn_physics.so the sum is {said}, and with libphysics.so 250",
)
