"""for_tiles with tiles of the allowed size ends in good time on nodes with several threads."""

# Open bug: expected to fail.
import time

from rig import Cluster, program, undecided, verdict

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <cstdio>
using tarn::Index;
int main(int count, char** argv) {
  const tarn::Domain grid{16384, 4096};
  if (count == 1) {
    const auto heat = tarn::create<double>("heat", grid);
    return tarn::forall(grid, [=](Index y, Index x) { heat(y, x) = y + x; }), 0;
  }
  tarn::for_tiles(tarn::tiles({std::atol(argv[1]), std::atol(argv[2])}), tarn::inout(tarn::open<double, 2>("heat")),
                  [](tarn::Tile<double, 2> tile) { for (double& value : tile) value += 1; });
}
"""
)
cluster = Cluster(3, "--threads", 8, "--memory", "160M")
cluster.run(built)
began = time.monotonic()
if cluster.run(built, 256, 512, limit=60).returncode:
    undecided("the control failed")
small = time.monotonic() - began
limit = max(50, 15 * small)
began = time.monotonic()
done = cluster.run(built, 1024, 4096, limit=limit)
said = (
    f"ended after {time.monotonic() - began:.1f} s {done.stderr[-200:]}"
    if done.returncode != 124
    else f"had not ended after {limit:.0f} s"
)
verdict(
    done.returncode == 0 or "--memory" in done.stderr,
    f"tiles of 1 MiB took {small:.1f} s, and tiles of 32 MiB {said}",
)
