"""A node and its workers pass --memory for a moment, if one of them grows while another has its whole allowance.

Promise: docs/operate/commands.md, --memory is "the memory that each node and its programs share".
Cause: node/memory_shares.cpp gives a share before the worker that loses it has moved its blocks out. The node's own
growth, as when it queues blocks for a lost machine, is likewise made up for only afterwards.
"""

# Open bug: expected to fail.

import time
from pathlib import Path

from rig import Cluster, children, program, undecided, verdict

MEMORY_MIB = 400

fill = program(
    r"""
#include <tarn/tarn.hpp>
#include <iostream>
int main(int, char** words) {
  const auto a = tarn::create<std::uint64_t>(words[1], tarn::Domain(std::atol(words[2]) << 17));
  tarn::step([&] {
    tarn::forall(a.domain(), [=](tarn::Index k) { a(k) = k; });
    std::cout << "filled" << std::endl, std::cin.get();
    std::_Exit(0);
  });
}
"""
)
cluster = Cluster(3, "--threads", 1, "--memory", f"{MEMORY_MIB}M")


def mebibytes(pid: int) -> float:
    try:
        return int(Path(f"/proc/{pid}/status").read_text().split("RssAnon:")[1].split()[0]) / 1024
    except (OSError, IndexError):
        return 0


first = cluster.start(fill, "first", 3 * MEMORY_MIB)
if first.stdout.readline() != "filled\n":
    undecided(first.stderr.read())
later = [cluster.start(fill, f"later-{k}", MEMORY_MIB * 3 // 4) for k in range(3)]
for child in later:
    child.stdin.close()
nodes, peak = [cluster.pid(node) for node in range(3)], 0.0
while any(child.poll() is None for child in later):
    peak = max(peak, *(sum(map(mebibytes, [pid, *children(pid)])) for pid in nodes))
    time.sleep(0.01)
if any(child.returncode for child in later):
    undecided("".join(child.stderr.read() for child in later))
verdict(peak <= MEMORY_MIB, f"a node of {MEMORY_MIB} MiB took {peak:.0f}")
