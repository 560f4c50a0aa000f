"""Two arrays that were created over one domain can have different layouts, and a coupled stencil then refuses them.

Promise: docs/program/stencils.md, swept arrays "need one layout, as those that are created over one domain have".
docs/program/arrays.md: arrays "over equal domains" share owners "always".
What happens: on 8 nodes, one program creates "a" over {170, 230, 310} while it has an array of {3100, 170, 230} open. Another
creates "b" over {170, 230, 310}. A stencil over both throws '"b" is not laid out like "a"'.
Expected: it runs, as it does if the large array was not open (the control).
How often: every time.
Cause: src/base/layout/plan.cpp, with_deal, lays a new array beside whatever its program has open. The last row of the table in
arrays.md says so, and contradicts the first.
"""

# Open bug: expected to fail.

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
