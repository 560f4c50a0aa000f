"""In a restored cluster too, a named step that has lost writes throws."""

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
