"""Promise: "An array created with another's attributes has those of its coordinates that fit its axes", and large ones outlast
even a removal by a day "so that its attributes can still be given to a new array" (program/files.md).
"""

from _files import Lab, curvilinear_day
from rig import TARN, program, undecided, verdict

lab = Lab()
analysis = program(
    r"""
#include <cstdio>
#include <cstdlib>
#include <tarn/files.hpp>
#include <tarn/tarn.hpp>
int main(int, char** arguments) {
  tarn::Attributes attributes = tarn::describe("sst").attributes;
  if (std::system(arguments[2]) != 0) return 3;
  attributes["dimensions"] = "y,x";
  try {
    tarn::create<double>(arguments[1], tarn::Domain(100, 100), attributes);
  } catch (const tarn::Error&) {
    std::puts("refused");
  }
}""",
    "-O0",
)
lab.ok("import", "--append", curvilinear_day(0), "--var", "v", "--as", "sst")
lab.run(analysis, "control", "true")
if "lat" not in lab.exported("control").variables:
    undecided("the control has no latitudes")
lab.ok("rm", "control")
done = lab.run(analysis, "mean", f"{TARN} import --append {curvilinear_day(1)} --var v --as sst")
if done.returncode:
    undecided(done.stderr)
if "refused" in done.stdout:
    verdict(True, "create() refused")
has = sorted(lab.exported("mean").variables)
verdict("lat" in has, f"create() succeeded, and the result's export has {has}")
