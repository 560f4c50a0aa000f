"""`tarn cancel` ends a step whose small loops use no array, and have moved into the program."""

import os
import subprocess
import time

from rig import Cluster, program, undecided, verdict

os.environ.pop("TARN_POLICY", None)  # As users have it.

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <cstdio>
int main() try {
  tarn::step([] {
    for (long round = 0;; ++round) {
      tarn::reduce(tarn::Domain{1000}, tarn::mean, [=](tarn::Index k) { return tarn::Random(7, round, k).uniform(); });
      if (round == 300) std::puts("running"), std::fflush(stdout);
    }
  });
} catch (const tarn::Error& error) {
  std::puts(error.what());
}
""",
    name="dice",
)
cluster = Cluster(3, "--threads", 2, "--memory", "256M")


def ends_when_cancelled(**env: str) -> bool:
    child = cluster.start(built, env=env)
    child.stdout.readline()
    time.sleep(2)
    if cluster.tarn("cancel", "dice").returncode:
        undecided("tarn cancel failed")
    try:
        child.wait(20)
        return True
    except subprocess.TimeoutExpired:
        child.kill()
        child.wait()
        time.sleep(5)
        return False


if not ends_when_cancelled(TARN_POLICY="workers"):
    undecided("the control went on")
has_ended = ends_when_cancelled()
verdict(
    has_ended,
    "the program ended"
    if has_ended
    else "20 s after it was cancelled, the program was still running loops",
)
