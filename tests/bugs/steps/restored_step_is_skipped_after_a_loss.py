"""On a cluster that was filled from a backup, a named step that has lost writes is skipped, and `settle` calls it saved.

Promise: docs/operate/failures.md, if part of a named step is lost, "The step throws when its job runs again".
docs/reference/steps.md, "in which case `settle` throws too". tests/promises.md N35, "also after a backup and restore".
What happens: five named steps each add 1 to an array. It is restored into a new cluster, which later loses three of six
disks. The loss and the array are accepted. The job skips all five steps, runs the sixth, and ends with no error, with
elements of 1 beside elements of 6. On the original cluster the same loss makes the job throw.
Expected: the job throws.
How often: always (3 of 3).
Cause (read): steps_for (cli/backup/choosing.cpp) and GroupState::on(RestoreNames) drop SavedName::receipts_in, and put
nothing in its place. So no group is ever asked whether it still has a restored step's writes.
"""

# Open bug: expected to fail.

import shutil
import signal
import time

from _job import run_job, tarn
from rig import Cluster, must, undecided, verdict


def resume_after_loss(cluster: Cluster) -> tuple[int, str, str]:
    for node in 3, 4, 5:
        cluster.signal(node, signal.SIGKILL)
    time.sleep(1)
    for node in 3, 4, 5:
        shutil.rmtree(cluster.dir / f"node-{node}")
    cluster.up("--only", 3, 4, 5)
    time.sleep(2)
    tarn(cluster, "recover", "--yes", "--accept-loss")
    tarn(cluster, "accept", "total")
    ran, _, error = run_job(cluster, 6)
    values = must(
        "/usr/bin/python3",
        "-c",
        "import tarn\nprint(sorted(set(tarn.open('total')[...].tolist())))",
        env=cluster.env,
    )
    return ran, error, values.strip()


old, new = Cluster(6), Cluster(6)
run_job(old, 5)
tarn(old, "backup", "backups")
tarn(new, "restore", "backups")
if "loss" not in (control := resume_after_loss(old))[1]:
    undecided(f"the control gave {control}")
ran, error, values = resume_after_loss(new)
verdict(
    (ran == 0 and bool(error)) or values == "[6]",
    f"the job ran {ran} of 6 steps, and left the values {values}. Its error: {error or None}",
)
