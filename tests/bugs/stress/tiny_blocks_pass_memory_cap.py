"""A node and its workers keep within --memory in a save of very many tiny blocks.

Promise: docs/operate/commands.md, --memory is "the memory that each node and its programs share".
The program lingers, as the nodes apply the commit only after it has been told of it.
"""

from _shared import peak_while
from rig import Cluster, program, verdict

tiles = program(
    r"""
#include <unistd.h>
#include <tarn/tarn.hpp>
int main() {
  const auto map = tarn::Domain{4096, 4096}.distributed(tarn::Distribution::block, {16, 16});
  const auto mask = tarn::create<float>("mask", map);
  tarn::forall(map, [=](tarn::Index y, tarn::Index x) { mask(y, x) = y > x; });
  sleep(1);
}
""",
    name="tiles",
)
small = Cluster(3, "--threads", 1, "--memory", "64M")
saving = peak_while(small, [small.start(tiles)])
verdict(saving <= 64, f"a node of 64 MiB took {saving:.0f} in a save")
