"""A running program follows nodes whose addresses are changed one at a time, as the manual describes.

Promise: docs/guarantees.md, "While every block has a caught-up majority, a connected program gets no error from a
fault but `Conflict`", and nodes can be "restarted in turn, with no error to any program" (D1, D71).
Cause: Connection::find_seeds reads the edited file, but ClientTransport::list_peers takes from it only nodes that are
newer than the map, and Connection::learn goes on using the file as it was at the start.
CONTROL=1 restarts the nodes at their old addresses.
"""

import os
import time

from _network import Machines, address
from rig import program, undecided, verdict

job = program(
    r"""
#include <iostream>
#include <tarn/tarn.hpp>
int main(int, char** words) try {
  const auto a = tarn::create<long>(words[1], tarn::Domain(60).distributed(tarn::Distribution::block_cyclic, {1}));
  do {
    tarn::forall(a.domain(), [=](tarn::Index k) { a(k) += 1; });
    std::cout << "saved" << std::endl;
  } while (std::cin.get() != EOF);
} catch (const tarn::Error& error) {
  std::cout << error.what() << std::endl;
}
"""
)
cluster = Machines(3)
running = cluster.start(job, "running")
if running.stdout.readline() != "saved\n":
    undecided("the program did not start")
file = cluster.dir / "cluster.toml"
for k in range(3):
    cluster.kill_node(k)
    if "CONTROL" not in os.environ:
        old, new = address(k), address(k + 50)
        cluster.shell(k, f"ip addr del {old}/24 dev eth0; ip addr add {new}/24 dev eth0")
        file.write_text(file.read_text().replace(f'host = "{old}"', f'host = "{new}"'))
    cluster.start_node(k)
    for other in {0, 1, 2} - {k}:
        cluster.wait_until(lambda s: s["serving"] and all(n["state"] == "up" for n in s["nodes"]))
        cluster.kill_node(other)
        cluster.start_node(other)
    cluster.wait_until(lambda s: s["serving"] and all(n["state"] == "up" for n in s["nodes"]))
    if cluster.run(job, f"new-{k}", input="").stdout != "saved\n":
        undecided("a new program fails too")
    began = time.monotonic()
    print(file=running.stdin, flush=True)
    if (said := running.stdout.readline()) != "saved\n":
        verdict(False, f"after node {k} moved, and {time.monotonic() - began:.0f} s: {said}")
verdict(True, "every loop was saved")
