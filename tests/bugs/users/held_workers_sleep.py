"""A worker that gives way to a reserved program wakes only a few times a second."""

import re
import time
from pathlib import Path

from rig import Cluster, program, undecided, verdict

job = program(
    r"""
#include <tarn/tarn.hpp>
#include <unistd.h>
int main() {
  tarn::forall(tarn::Domain(1 << 20), [](tarn::Index) {
    for (volatile int count = 0; count < 200'000;) count = count + 1;
    usleep(10'000);
  });
}
"""
)
cluster = Cluster(3, "--threads", 1, "--memory", "2G")
cluster.env["TARN_POLICY"] = "workers"
for _ in range(4):
    cluster.start(job)
end = time.time() + 60
while len(held := cluster.workers()) < 12 and time.time() < end:
    time.sleep(0.1)
cluster.start(job, env={"TARN_CLASS": "reserved"})
while cluster.tarn("top", "--interval", 0.5).stdout.count("giving way") < 4:
    if time.time() > end:
        undecided("the programs don't give way")


def wakings() -> int:
    """Of the thread that serves messages and timers."""
    texts = [Path(f"/proc/{worker}/status").read_text() for worker in held]
    return sum(int(re.search(r"\nvoluntary_ctxt_switches:\s*(\d+)", text)[1]) for text in texts)


time.sleep(1)
began, before = time.time(), wakings()
time.sleep(3)
rate = (wakings() - before) / (time.time() - began) / len(held)
verdict(rate < 35, f"a held worker woke {rate:.0f} times a second")
