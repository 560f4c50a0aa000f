"""A worker keeps 16 bytes for every block in every loop of a step, without bound, so a long step outgrows --memory.

Promise (docs/internals/memory.md): "--memory covers a node and all its workers", and "each block that a workspace has written has a
record of under 1 KiB". docs/program/errors.md: a request past a limit is refused at once. Nothing limits a step's loops or a stencil's sweeps.

What happens: a step sweeps one array of 1.5 MiB, in 3,000 blocks, 8,000 times, on nodes with --memory 64M. Each worker grows steadily, to
over twice that. Nothing can be spilled or is refused, so a longer step has its workers killed, again and again. A stencil's passes count alike.

Expected: no worker takes over one and a half times --memory, as in a step of 100 sweeps (the control). Shows every time.

Cause: src/worker/workspace/workspace.cpp, Workspace::write_set(): `written_[step]` gets the block's key again in each launch, and repeats
are removed only at the save. `listed_` grows in the same way until lists are packed.
"""

# Open bug: expected to fail.

import time
from pathlib import Path

import rig

SOURCE = r"""
#include <tarn/tarn.hpp>
#include <cstdio>
#include <string>
using tarn::Index;
int main(int, char** arguments) {
  auto a = tarn::create<std::uint8_t>(arguments[1], tarn::Domain{3000 * 512}.distributed(tarn::Distribution::block, {512}));
  try {
    tarn::step([&] {
      for (int sweep = 0; sweep < std::stoi(arguments[1]); ++sweep) tarn::forall(a.domain(), [=](Index k) { a(k) = sweep; });
    });
  } catch (const tarn::Error& error) {
    std::puts(error.what());
  }
}
"""
MOST_MIB = 96

program, cluster = rig.program(SOURCE), rig.Cluster(3, "--threads", 1, "--memory", "64M")
nodes = [int(file.read_text()) for file in cluster.dir.glob("node-*.pid")]


def peak_mib(pid: int) -> int:
    try:
        return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10
    except (OSError, IndexError):
        return 0


def sweep(count: int) -> int:
    child, peak = cluster.start(program, count), 0
    while child.poll() is None and peak <= MOST_MIB * 4 // 3:
        peak = max([peak, *(peak_mib(worker) for node in nodes for worker in rig.children(node))])
        time.sleep(0.02)
    child.kill()
    return peak


if not 0 < (short := sweep(100)) <= MOST_MIB:
    rig.undecided(f"the control took {short} MiB")
peak = sweep(8000)
rig.verdict(
    peak <= MOST_MIB,
    f"with --memory 64M and 1.5 MiB of data, a worker took {short} MiB in a short step, and {peak} MiB in a long one",
)
