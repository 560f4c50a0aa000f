"""A program's own library has main's state in a body, whatever its name."""

from rig import SCRATCH, Cluster, must, program, verdict

NAMES = ["atomic", "blas", "hdf5_helpers", "openblas_wrapper", "tarn_files_extra"]
for number, name in enumerate(NAMES):
    (SCRATCH / "own.cpp").write_text(
        f"static int value;\nint& value{number}() {{ return value; }}\n"
    )
    must("g++", "-shared", "-fPIC", "own.cpp", "-o", f"lib{name}.so")
MAIN = r"""
#include <cstdio>
#include <tarn/tarn.hpp>
int &value0(), &value1(), &value2(), &value3(), &value4();
int main() {
  value0() = 1, value1() = 10, value2() = 100, value3() = 1000, value4() = 10000;
  std::printf("%d\n", tarn::reduce(tarn::Domain{10}, tarn::min, [](tarn::Index) {
    return value0() + value1() + value2() + value3() + value4();
  }));
}
"""
built = program(MAIN, f"-L{SCRATCH}", *(f"-l{name}" for name in NAMES), f"-Wl,-rpath,{SCRATCH}")
done = Cluster().run(built)
verdict(
    done.stdout.strip() == "11111" and not done.stderr, f"bodies saw {done.stdout} {done.stderr}"
)
