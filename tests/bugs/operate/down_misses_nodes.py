"""`tarn down` stops the nodes or fails, also once their pid files are gone."""

import os
import signal

from rig import Cluster, verdict

cluster = Cluster()
pids = [cluster.pid(node) for node in range(3)]
for file in cluster.dir.glob("node-*.pid"):
    file.unlink()
down = cluster.tarn("down", "--dir", cluster.dir)
serves = cluster.tarn("status").returncode == 0
if serves:
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
verdict(
    not serves or down.returncode != 0,
    f"`tarn down` exited {down.returncode} with '{(down.stdout + down.stderr)[:16]}', and the cluster {'still serves' if serves else 'is down'}",
)
