"""New times are stored as what their own units and axes say, or are refused."""

import numpy as np
from _files import Lab, days, nc
from rig import program, verdict

daily = program(
    r"""
#include <cstdio>
#include <tarn/files.hpp>
#include <tarn/tarn.hpp>
int main() {
  for (const char* units : {"hours since 2000-01-02", "hours", "days since 2000-1-1 00:00"}) try {
    tarn::extend<double, 1>("v", 1, {{"time", {.values = {2}, .attributes = {{"units", units}}}}, {"edges", {.values = {2, 3}}}},
                            [](const auto&, tarn::Index) {});
    std::puts("extended");
  } catch (const tarn::Error&) {
    std::puts("refused");
  }
  try {
    tarn::extend<double, 1>("v", 2, {{"time", {.values = {3, 5}}}, {"edges", {.dimensions = {"n", "time"}, .values = {3, 5, 4, 6}}}},
                            [](const auto&, tarn::Index) {});
    std::puts("extended");
  } catch (const tarn::Error&) {
    std::puts("refused");
  }
}""",
    "-O0",
)
lab = Lab()
first = nc(v=("time", [1.0], {}), time=days(0, bounds="edges"), edges=("time n", [[0.0, 1]], {}))
lab.ok("import", "--append", first, "--var", "v", "--as", "v")
said = lab.run(daily).stdout.split()
lab.py(
    """import xarray as xr
edges = xr.DataArray([[3, 5], [4, 6]], dims=("n", "time"))
tarn.open("v").append([0, 0], coords={"time": [3, 5], "edges": edges})"""
)
edges = np.ravel(lab.exported("v")["edges"][:]).tolist()
verdict(
    said == ["refused", "refused", "extended", "refused"] and edges == [0, 1, 2, 3, 3, 4, 5, 6],
    f"{said}, {edges}",
)
