"""Once a loss has been accepted, a node that restarts while a program writes still becomes `up`."""

import time

from _nodes import accept_arrays, is_healthy, kill, lose_disk, prepare, start, until
from rig import Cluster, undecided, verdict

cluster = Cluster(3)
prepare(cluster, "tarn.create('a', (48, 64), 'int64', block=(1, 64))[...] = 1")
lose_disk(cluster, 0, 1)
start(cluster, 0, 1)
time.sleep(1)
if not until(
    lambda: cluster.tarn("recover", "--yes", "--accept-loss") and is_healthy(cluster), 50, 1
):
    undecided("the cluster did not resume")
accept_arrays(cluster)
for turn in range(4):
    writer = cluster.start(
        "/usr/bin/python3", "-c", "import tarn\na = tarn.open('a')\nwhile True: a[:, 0] = 2"
    )
    time.sleep(1)
    kill(cluster, turn % 3)
    time.sleep(1)
    up = cluster.tarn("up", "--dir", cluster.dir)
    writer.kill()
    if up.returncode:
        healed = until(lambda: is_healthy(cluster), 10)
        verdict(
            False,
            f"restart {turn + 1}: {up.stderr.strip().splitlines()[-1]}. Healthy 10 s after the writer ended: {healed}",
        )
verdict(True, "each node came up")
