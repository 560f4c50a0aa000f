"""One node's folder that is restored from a backup undoes no saved write, also if the cluster once went back past that backup.

The whole cluster is put back to Monday's copy, and then saves 3s. Later one disk is lost, and is restored from Tuesday's copy.
DOWN=1 stops the cluster for that. FROM=monday restores an ancestor of the present state.
"""

import os
import shutil
import time

from _nodes import client, lose_disk, prepare
from rig import TARN, Cluster, must, run, verdict


def write(value: int, rounds: int) -> None:
    prepare(
        cluster,
        f"a = tarn.open('a')\nfor _ in range({rounds}):\n for i in range(64): a[i, 0] = {value}",
    )


cluster = Cluster(3)
prepare(cluster, "tarn.create('a', (64, 64), 'int64', block=(1, 64))[...] = 1")
cluster.down()
must("cp", "-a", cluster.dir, "monday")
cluster.up()
write(2, 3)
cluster.down()
must("cp", "-a", cluster.dir, "tuesday")
shutil.rmtree(cluster.dir)
must("cp", "-a", "monday", cluster.dir)
cluster.up()
write(3, int(os.environ.get("ROUNDS", 2)))
if os.environ.get("DOWN"):
    cluster.down()
    shutil.rmtree(cluster.dir / "node-1")
else:
    lose_disk(cluster, 1)
must("cp", "-a", f"{os.environ.get('FROM', 'tuesday')}/node-1", cluster.dir)
up = run(TARN, "up", "--dir", cluster.dir)
time.sleep(3)
read = "print(sum(int(tarn.open('a')[i, 0] != 3) for i in range(64)))"
wrong = client(cluster, read)
lose_disk(cluster, 1)
cluster.up()
lasting = client(cluster, read)
verdict(
    wrong == lasting == "0",
    f"up exited {up.returncode}; {wrong} of 64 saved writes are undone, and {lasting} still after node 1 is emptied",
)
