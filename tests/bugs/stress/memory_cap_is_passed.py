"""A node and its workers keep within --memory when programs start beside one that has filled it, but not in a save of very many tiny blocks.

Promise: docs/operate/commands.md, --memory is "the memory that each node and its programs share".
Cause: what the worker and the node keep for each block that is being saved can't leave memory, and is not counted.
"""

# Open bug: expected to fail.

import time
from pathlib import Path
from subprocess import Popen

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


def peak_while(cluster: Cluster, programs: list[Popen[str]]) -> float:
    nodes, peak = [cluster.pid(node) for node in range(3)], 0.0
    while any(child.poll() is None for child in programs):
        peak = max(peak, *(sum(map(mebibytes, [pid, *children(pid)])) for pid in nodes))
        time.sleep(0.01)
    if any(child.returncode for child in programs):
        undecided("".join(child.stderr.read() for child in programs))
    return peak


first = cluster.start(fill, "first", 3 * MEMORY_MIB)
if first.stdout.readline() != "filled\n":
    undecided(first.stderr.read())
later = [cluster.start(fill, f"later-{k}", MEMORY_MIB * 3 // 4) for k in range(3)]
for child in later:
    child.stdin.close()
if (peak := peak_while(cluster, later)) > MEMORY_MIB:
    verdict(False, f"a node of {MEMORY_MIB} MiB took {peak:.0f} as programs started")
cluster.down()

tiles = program(
    r"""
#include <tarn/tarn.hpp>
int main() {
  const auto map = tarn::Domain{4096, 4096}.distributed(tarn::Distribution::block, {16, 16});
  const auto mask = tarn::create<float>("mask", map);
  tarn::forall(map, [=](tarn::Index y, tarn::Index x) { mask(y, x) = y > x; });
}
""",
    name="tiles",
)
small = Cluster(3, "--threads", 1, "--memory", "64M")
saving = peak_while(small, [small.start(tiles)])
verdict(
    saving <= 64,
    f"a node of {MEMORY_MIB} MiB took {peak:.0f}, and one of 64 took {saving:.0f} in a save",
)
