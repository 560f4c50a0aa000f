"""An array of floats that was made with a mask's attributes is not shown as booleans."""

import rig

cluster = rig.Cluster()
made = cluster.python(
    """
import tarn, xarray as xr
xr.Dataset({"wet": (("time", "x"), [[True, False, True], [False, False, True]])}).to_netcdf("wet.nc")
"""
)
assert cluster.tarn("import", "wet.nc", "--var", "wet", "--as", "wet").returncode == 0, made.stderr
program = rig.program(
    """
#include <tarn/tarn.hpp>
int main() {
  const auto wet = tarn::open<std::int8_t, 2>("wet");
  tarn::Attributes attributes = tarn::describe("wet").attributes;  // As files.md has it.
  attributes["dimensions"] = "x";
  const auto share = tarn::create<double>("share", tarn::Domain(3), attributes);
  tarn::reduce(wet.domain(), tarn::along(share, 0), tarn::mean,
               [=](tarn::Index t, tarn::Index x) { return double(wet(t, x)); });
}
"""
)
assert cluster.run(program).returncode == 0
assert cluster.tarn("export", "share", "share.nc").returncode == 0
done = cluster.python(
    """
import tarn, xarray as xr
assert tarn.open("share")[:].tolist() == [0.5, 0, 1]
ways = {"open_dataarray": tarn.open_dataarray("share"), "export": xr.open_dataset("share.nc").share,
        "engine": xr.open_dataset("share", engine="tarn").share}
for way, data in ways.items():
    if data.values.tolist() != [0.5, 0, 1]:
        print(way, "gives", data.values, "for [0.5, 0, 1];")
"""
)
if done.returncode:
    rig.undecided(done.stderr[-300:])
rig.verdict(not done.stdout, done.stdout or "the floats are shown")
