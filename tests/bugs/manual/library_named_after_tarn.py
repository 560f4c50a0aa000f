"""A body has main's globals of a library whose name begins with "libtarn_"."""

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
