"""An export inside a step is of one state and has its times, or fails, though another program added a day since `open`."""

import os

import numpy as np
from _files import Lab, days, nc, read
from rig import program, verdict

both = program(
    r"""
#include <cstdlib>
#include <tarn/files.hpp>
#include <tarn/tarn.hpp>
int main(int count, char** arguments) {
  const auto v = tarn::open<double, 2>("v");
  const auto total = tarn::open<double, 1>("total");
  if (count == 1) {
    tarn::extend<double, 2>("v", 1, {{"time", {.values = {1}}}}, [&](const auto&, tarn::Index) { total(0) += 1; });
    return 0;
  }
  if (std::system(arguments[1]) != 0) return 2;
  tarn::step([&] { tarn::export_arrays({"v", "total"}, "out.nc"); });
}""",
    "-O0",
)
lab = Lab()
lab.ok(
    "import",
    "--append",
    nc(v=("time x", np.zeros((1, 3)), {}), time=days(0)),
    "--var",
    "v",
    "--as",
    "v",
)
lab.py('tarn.create("total", 1, dims=["one"])[0] = 1')
control = lab.run(both, "true")
if control.returncode:
    verdict(False, f"with no append: {control.stderr}")
os.remove("out.nc")
done = lab.run(both, both)
if done.returncode:
    verdict("cannot export" in done.stderr, done.stderr)
file = read("out.nc")
length, total = len(file["v"]), file["total"][0]
verdict(
    length == total and "time" in file.variables,
    f"{length} days, a total of {total}, and {list(file.variables)}",
)
