"""On full disks, a backup's snapshot gives way to the operator's reserved job, and both succeed."""

import time

from _gate import GatedCluster, holding, start_until_held
from _nodes import prepare
from rig import program, undecided, verdict

job = program(
    r"""
#include <cstdio>
#include <tarn/tarn.hpp>
int main(int, char** words) try {
  const auto a = tarn::open<long, 1>("a");
  const long round = std::atol(words[1]);
  tarn::forall(a.domain(), [=](tarn::Index k) { a(k) = tarn::Random(round, k)(); });
} catch (const tarn::Error& error) { std::puts(error.what()); }
"""
)
cluster = GatedCluster(3, "--threads", 1, "--memory", "128M", "--disk", "45M")
prepare(cluster, "save('a', 16)")


def error_of(round: int) -> str:
    time.sleep(5)
    return cluster.run(job, round, env={"TARN_CLASS": "reserved"}).stdout


if said := error_of(1) + error_of(2):
    undecided(f"the control said {said}")
with holding("create */data/000001/[0-9]*/*"):
    backup = start_until_held(cluster, "backup", "backups")
    said = error_of(3) + error_of(4)
verdict(
    backup.wait() == 0 and not said,
    f"the backup exited with {backup.wait()}, and the job said: {said}",
)
