"""An extension's function can export the array that it extends."""

from _files import Lab
from rig import program, verdict

extend = program(
    r"""
#include <tarn/files.hpp>
#include <tarn/tarn.hpp>
int main() {
  tarn::extend<double, 2>("v", 1, [&](const auto& v, tarn::Index at) {
    v(at, 0) = 1;
    tarn::export_file("v", "out.nc");
  });
}""",
    "-O0",
)
lab = Lab()
lab.py('tarn.create("v", (0, 3), growing=True).append(np.ones((1, 3)))')
done = lab.run(extend)
verdict(done.returncode == 0, done.stderr or "exported")
