"""A coupled stencil sweeps arrays that were created over one domain, but got different layouts."""

from rig import Cluster, program, undecided, verdict

exe = program(
    r"""
#include <cstdio>
#include <string>
#include <tarn/tarn.hpp>
int main(int, char** words) try {
  const std::string mode = words[1];
  if (mode == "beside") tarn::create<float>("large", tarn::Domain{3100, 170, 230});
  if (mode != "sweep") return tarn::create<float>(words[2], tarn::Domain{170, 230, 310}), 0;
  const auto a = tarn::open<float, 3>(words[2]), b = tarn::open<float, 3>(words[3]);
  tarn::stencil(std::tuple(a, b), tarn::Stencil<3>(0, {}, 1), [](auto, auto) { return std::tuple(1, 2); });
  std::printf("%g\n", a(1, 1, 1) + b(1, 1, 1));
} catch (const tarn::Error& error) {
  std::puts(error.what());
}
"""
)
cluster = Cluster(8)
for mode, name in (("beside", "a"), ("alone", "b"), ("alone", "c")):
    cluster.run(exe, mode, name)
if (control := cluster.run(exe, "sweep", "c", "b").stdout.strip()) != "3":
    undecided(f"the control: {control}")
said = cluster.run(exe, "sweep", "a", "b").stdout.strip()
verdict(said == "3", f"the stencil over two arrays of one domain gave: {said}")
