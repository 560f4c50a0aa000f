"""Promise: of two programs at once, "one that is overtaken throws Conflict" (program/growing.md).
"""

from _files import Lab, days, nc
from rig import TARN, program, undecided, verdict

lab = Lab()
append = program(
    r"""
#include <cstdio>
#include <cstdlib>
#include <utility>
#include <tarn/tarn.hpp>
#include <tarn/files.hpp>
int main(int, char** arguments) {
  bool is_first = true;
  try {
    tarn::append_files({arguments[1]}, "v", "v", [&](tarn::Index, tarn::Index) {
      if (std::exchange(is_first, false) && std::system(arguments[2]) != 0) std::exit(3);
    });
    std::puts("returned");
  } catch (const tarn::Conflict&) {
    std::puts("Conflict");
  } catch (const tarn::Error& error) {
    std::printf("Error: %s\n", error.what());
  }
}""",
    "-O0",
)
files = [nc(v=("time", [1.0], {}), time=days(day)) for day in range(3)]
lab.appended(files[0])
done = lab.run(append, files[2], f"{TARN} import --append {files[1]} --var v --as v >&2")
if done.returncode:
    undecided(done.stderr)
verdict(not done.stdout.startswith("Error"), done.stdout)
