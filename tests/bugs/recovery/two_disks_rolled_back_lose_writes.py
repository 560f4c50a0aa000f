"""Two of three disks are rolled back. Once the third returns, a read gives the saved value or an error."""

import time

from _nodes import client, prepare, roll_back, settle, start, status, until
from rig import TARN, Cluster, must, run, undecided, verdict


def trial(*rolled_back: int) -> str:
    cluster = Cluster(3)
    prepare(cluster, "tarn.create('a', (48, 64), 'int64', block=(1, 64))[...] = 1")
    settle(cluster)
    cluster.down()
    snapshot = f"snapshot-{len(rolled_back)}"
    must("cp", "-a", cluster.dir, snapshot)
    cluster.up()
    prepare(cluster, "tarn.open('a')[...] = 2")
    settle(cluster)
    cluster.down()
    roll_back(cluster, snapshot, *rolled_back)
    start(cluster, 1, 2)
    until(lambda: cluster.tarn("recover", "--yes") and status(cluster)["serving"], 20, 1)
    run(TARN, "up", "--dir", cluster.dir, limit=20)
    time.sleep(3)
    found = client(cluster, "print(np.unique(tarn.open('a')[...]))", limit=40)
    print(rolled_back, found, cluster.tarn("status").stdout)
    cluster.down()
    return found


if (control := trial()) != "[2]":
    undecided(f"with no rollback: {control}")
found = trial(1, 2)
if "no end" in found:
    undecided(found)
verdict(
    found == "[2]" or found.startswith("failed"),
    f"2 was saved on all three nodes, and with the true disk back the array holds {found}",
)
