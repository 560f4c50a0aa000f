"""A program that is cancelled while it rests stays so, though the nodes restart in turn."""

import signal
import time

from rig import Cluster, program, undecided, verdict

job = program(
    r"""
#include <cstdio>
#include <tarn/tarn.hpp>
int main(int, char** words) try {
  const auto a = tarn::create<int>(words[1], tarn::Domain{tarn::Index{4096}});
  do {
    tarn::forall(a.domain(), [=](tarn::Index k) { a(k) += 1; });
    std::printf("saved %d\n", int(a(0))), std::fflush(stdout);
  } while (std::getchar() == '\n');
} catch (const tarn::Error& error) { std::puts(error.what()); }
"""
)
cluster = Cluster(3)


def after_cancel(name: str, restarted: list[int]) -> str:
    child = cluster.start(job, name)
    child.stdout.readline()
    time.sleep(4)
    if (cancelled := cluster.tarn("cancel", job.name)).returncode:
        undecided(cancelled.stderr)
    for node in restarted:
        cluster.signal(node, signal.SIGTERM)
        time.sleep(3)
        cluster.up()
    return child.communicate("\n", timeout=60)[0]


if "cancel" not in (control := after_cancel("control", [])):
    undecided(f"the control gave: {control}")
said = after_cancel("a", [0, 1, 2])
verdict("cancel" in said, f"after it was cancelled, the program said: {said}")
