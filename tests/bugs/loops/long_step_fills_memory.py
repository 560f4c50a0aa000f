"""A worker's memory doesn't grow with the number of loops in a step."""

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
MOST_GROWTH_MIB = 12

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
peak = sweep(1500)
rig.verdict(
    peak <= min(short + MOST_GROWTH_MIB, MOST_MIB),
    f"with --memory 64M and 1.5 MiB of data, a worker took {short} MiB in a short step, and {peak} MiB in a long one",
)
