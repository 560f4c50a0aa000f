"""A step that writes, and then runs a loop of 5 s with almost no traffic, while something keeps happening."""

import re
import time
from typing import Callable

import rig

SOURCE = r"""
#include <unistd.h>
#include <cstdio>
#include <cstdlib>
#include <tarn/tarn.hpp>
using tarn::Index;
int main(int, char** nodes) {
  const auto line = tarn::Domain(480 * std::atol(nodes[1])).distributed(tarn::Distribution::block_cyclic, {20});
  const auto a = tarn::create<long>("a", line);
  tarn::forall(line, [=](Index k) { a(k) = 1; });
  tarn::step([&] {
    tarn::forall(line, [=](Index k) { a(k) += k; });
    std::puts("begun"), std::fflush(stdout);
    tarn::forall(line, [=](Index k) { usleep(10'000), a(k) += 1; });
  });
  return tarn::reduce(line, tarn::sum, [=](Index k) { return long{a(k) != k + 2}; }) != 0;
}
"""


def replays_under(
    cluster: rig.Cluster, nodes: int, strike: Callable[[int], None], seconds: float
) -> tuple[int, list[str]]:
    """Calls `strike` with each turn's number until the step has ended, as it must within that time.

    Gives the count of its setbacks, and their causes.
    """
    child = cluster.start(rig.program(SOURCE), nodes, env={"TARN_REPORT": "2"})
    if child.stdout.readline() != "begun\n":
        rig.undecided(child.stderr.read()[-300:])
    end, turn = time.monotonic() + seconds, 0
    while child.poll() is None and time.monotonic() < end:
        strike(turn := turn + 1)
    child.kill()
    said = child.stderr.read()
    if child.wait():
        rig.verdict(False, f"it ended with {child.returncode} after {turn} turns: {said[-400:]}")
    return sum(map(int, re.findall(r"setbacks=(\d+)", said))), re.findall(r"again=(.*)", said)
