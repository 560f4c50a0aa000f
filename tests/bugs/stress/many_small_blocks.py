"""A loop that writes many small blocks, well inside the limit, is never saved, and takes the nodes to several times their memory.

Promise: a loop may write "about one [block] for each KiB of its --memory" on each node (docs/program/errors.md, Limits); the block
shape "change[s] speed, never results" (docs/program/arrays.md); "--memory covers a node and all its workers" (docs/internals/memory.md);
and with every majority up there is no error but Conflict (docs/guarantees.md).

What happens: a 256 MiB mask in tiles of 16 x 16 has 87,000 blocks on each of three nodes, a third of the limit for --memory 256M. The loop runs
in a second, but its save doesn't end. With no fault at all, it is still going after minutes, or fails with "group 3 needs 2 of its
replicas, but node 0 and node 1 and node 2 are not answering". Meanwhile a node and its worker take about 800 MiB. A million blocks with
--memory 2G took 3.2 GiB and didn't end either. It shows in every run.

Expected: the loop is saved (or refused at once, as past a limit), and no node with its workers takes over twice --memory.

Cause: the windows in Save::advance (src/worker/save.cpp) and Replicas::start_uploads (src/store/client/replicas.cpp) count only encoded bytes, a few
dozen for each of these blobs, so all 87,000 uploads start at once, at several KiB of state each. The nodes' loops fall behind (BlobStore::is_commit_due and
Uploads::decide and release_held are linear in what is queued), each upload's patience of 0.3 to 1.2 s runs out, and all are sent again, to the other
replicas too, on top of those still queued.
"""

# Open bug: expected to fail.

import time
from pathlib import Path

from rig import Cluster, children, program, undecided, verdict

MEMORY_MIB, SECONDS = 256, 80

tiles = program(
    r"""
#include <cstdio>
#include <tarn/tarn.hpp>
using tarn::Index;
int main(int, char** words) try {
  const Index side = 8192, tile = std::atol(words[1]);
  tarn::remove("mask");
  const auto map = tarn::Domain{side, side}.distributed(tarn::Distribution::block, {tile, tile});
  const auto mask = tarn::create<float>("mask", map);
  tarn::forall(map, [=](Index y, Index x) { mask(y, x) = y > x; });
  std::puts(mask(side - 1, 0) == 1 && mask(4000, 3999) == 1 && mask(4000, 4000) == 0 ? "saved" : "wrong values");
} catch (const tarn::Error& error) {
  std::printf("error: %s\n", error.what());
}
"""
)
cluster = Cluster(3, "--threads", 1, "--memory", f"{MEMORY_MIB}M")


def mebibytes(pid: int) -> int:
    try:
        return (
            sum(
                int(line.split()[1])
                for line in Path(f"/proc/{pid}/status").read_text().splitlines()
                if line.startswith("RssAnon")
            )
            >> 10
        )
    except OSError:
        return 0


def fill(tile: int) -> tuple[str, float, int]:
    began, peak = time.monotonic(), 0
    child = cluster.start(tiles, tile)
    while child.poll() is None and time.monotonic() - began < SECONDS:
        peak = max(
            peak,
            *(sum(map(mebibytes, [pid, *children(pid)])) for pid in map(cluster.pid, range(3))),
        )
        time.sleep(0.1)
    child.kill()
    return child.stdout.read().strip() or "no end", time.monotonic() - began, peak


said, taken, peak = fill(256)
if said != "saved" or peak > 2 * MEMORY_MIB:
    undecided(f"the control, with large tiles: {said}, {peak} MiB")
said, taken, peak = fill(16)
refused = said.startswith("error") and "blocks" in said and "answering" not in said and taken < 20
verdict(
    (said == "saved" or refused) and peak <= 2 * MEMORY_MIB,
    f"after {taken:.0f} s and {peak} MiB on a node of {MEMORY_MIB}: {said}",
)
