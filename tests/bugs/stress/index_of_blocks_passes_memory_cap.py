"""A node and its workers keep within --memory, even with 2,000 blocks for each MiB of it."""

# Open bug: expected to fail.

from _shared import peak_while
from rig import Cluster, program, verdict

tiles = program(
    r"""
#include <unistd.h>
#include <tarn/tarn.hpp>
int main() {
  const auto map = tarn::Domain{1024, 2048}.distributed(tarn::Distribution::block, {4, 4});
  const auto mask = tarn::create<float>("mask", map);
  tarn::forall(map, [=](tarn::Index y, tarn::Index x) { mask(y, x) = y + x; });
  sleep(1);
}
""",
    name="tiles",
)
small = Cluster(3, "--threads", 1, "--memory", "64M")
saving = peak_while(small, [small.start(tiles)])
verdict(saving <= 64, f"a node of 64 MiB took {saving:.0f} in a save")
