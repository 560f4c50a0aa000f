"""Eighty million increments that are NaN take no more memory than others."""

import time
from pathlib import Path

import rig

SOURCE = r"""
#include <tarn/tarn.hpp>
#include <cmath>
#include <cstdio>
#include <string>
using tarn::Index;
int main(int, char** arguments) {
  auto total = tarn::create<double>(arguments[1], tarn::Domain{1});
  const double x = std::stod(arguments[1]);
  tarn::forall(tarn::Domain{80'000'000}, [=](Index) { total(0) += x; });
  std::printf("%g\n", +total(0));
}
"""
KILLED_AT_MIB = 1024 + 2 * 64

program, cluster = rig.program(SOURCE), rig.Cluster(3, "--threads", 1, "--memory", "64M")
nodes = [int(file.read_text()) for file in cluster.dir.glob("node-*.pid")]


def peak_mib(pid: int) -> int:
    try:
        own = int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10
    except (OSError, IndexError):
        own = 0
    return max([own, *map(peak_mib, rig.children(pid))])


def add_up(x: str) -> tuple[str, int]:
    child, peak, end = cluster.start(program, x), 0, time.time() + 100
    while child.poll() is None and peak < KILLED_AT_MIB and time.time() < end:
        peak = max(peak, *map(peak_mib, nodes))
        time.sleep(0.02)
    child.kill()
    return "".join(child.communicate()).strip()[-150:], peak


said, usual = add_up("0.1")
if said != "8e+06":
    rig.undecided(f"the control said {said}")
said, peak = add_up("nan")
rig.verdict(
    said in ("nan", "-nan") and peak < KILLED_AT_MIB,
    f"with --memory 64M a worker took {peak} MiB for NaN, and {usual} for 0.1. The program said {said!r}",
)
