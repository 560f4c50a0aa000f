"""Once the founders are replaced, `tarn up` and `tarn status` don't go by the first map of an emptied node.

KEEP=1 leaves the disk as it is.
"""

import os

from _nodes import lose_disk, kill, start
from rig import TARN, Cluster, must, run, verdict

cluster = Cluster(3)
for founder in range(3):
    must(TARN, "add", "--replace", founder, env=cluster.env)
kill(cluster, 3, 4)
kill(cluster, 5) if os.environ.get("KEEP") else lose_disk(cluster, 5)
start(cluster, 5)  # Under a plain `tarn up` it also answers first, as it has no disk to read.
seen = cluster.tarn("status")
up = run(TARN, "up", "--dir", cluster.dir)
if "run `tarn recover`" in up.stderr:
    must(TARN, "recover", "--yes", env=cluster.env)
    up = run(TARN, "up", "--dir", cluster.dir)
verdict(
    up.returncode == 0 and "\n5 " in seen.stdout,
    f"status showed nodes {[line.split()[0] for line in seen.stdout.splitlines() if line[:1].isdigit() and ':' in line[:20]]}; up exited {up.returncode}: {up.stderr}",
)
