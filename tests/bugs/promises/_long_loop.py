"""A loop that takes some seconds, writes, and reads at scattered places; and a way to run it while faults come."""

import time
from collections.abc import Callable

import rig

SOURCE = r"""
#include <unistd.h>
#include <cstdio>
#include <cstdlib>
#include <tarn/tarn.hpp>
int main(int, char** argv) {
  using tarn::Index;
  const int pause_us = atoi(argv[1]);
  const auto line = tarn::Domain(240).distributed(tarn::Distribution::block_cyclic, {10});
  tarn::remove("in"), tarn::remove("out");
  const auto in = tarn::create<long>("in", line), out = tarn::create<long>("out", line);
  tarn::forall(line, [=](Index k) { in(k) = k; });
  std::puts("ready"), std::fflush(stdout);
  try {
    const auto slow = [=] { tarn::forall(line, [=](Index k) { usleep(pause_us); out(k) = in(k * 77 % 240) + 1; }); };
    if (getenv("IN_STEP")) tarn::step([&] { tarn::forall(line, [=](Index k) { out(k) = -1; }); slow(); });
    else slow();
  } catch (const tarn::Error& error) {
    std::printf("error: %s\n", error.what());
    return 1;
  }
  const auto got = out.get();
  for (Index k = 0; k < 240; ++k) if (got[k] != k * 77 % 240 + 1) return std::puts("a wrong answer"), 1;
  std::puts("done");
}
"""


def under_faults(
    cluster: rig.Cluster,
    seconds: float,
    nodes: int,
    strike: Callable[[int], None],
    strikes: int,
    env: dict[str, str] | None = None,
) -> None:
    """Runs a loop of about `seconds`, calls `strike` until it ends or that has been done `strikes` times, and gives the verdict."""
    program = rig.program(SOURCE)
    if "done" not in (control := cluster.run(program, 0)).stdout:
        rig.undecided(f"the loop fails with no fault: {control.stdout} {control.stderr}")
    child = cluster.start(program, int(seconds * nodes / 240 * 1e6), env=env)
    child.stdout.readline()
    began, made = time.monotonic(), 0
    while made < strikes and child.poll() is None:
        strike(made)
        made += 1
    try:
        said = child.communicate(timeout=30 + 4 * seconds)[0].strip()
    except Exception:
        said = "it did not end"
    rig.verdict(
        said == "done",
        f"after {made} faults in {time.monotonic() - began:.0f} s, with a majority up throughout: {said}",
    )
