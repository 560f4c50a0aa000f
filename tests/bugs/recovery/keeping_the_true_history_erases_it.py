"""failures.md's steps to keep "what that node has" keep it, also if the node was replaced while it was away."""

import time

from _nodes import (
    client,
    lose_disk,
    prepare,
    replicas,
    roll_back,
    set_repair_after,
    settle,
    start,
    until,
    vouch,
)
from rig import Cluster, must, undecided, verdict


def trial(is_replaced: bool) -> str:
    cluster, snapshot = Cluster(4), f"snapshot-{is_replaced}"
    if is_replaced:
        set_repair_after(cluster, 4)
    prepare(cluster, "tarn.create('a', (48, 64), 'int64', block=(1, 64))[...] = 1")
    settle(cluster)
    cluster.down()
    must("cp", "-a", cluster.dir, snapshot)
    cluster.up()
    prepare(cluster, "tarn.open('a')[...] = 2")
    settle(cluster)
    time.sleep(1)
    cluster.down()
    roll_back(cluster, snapshot, 1, 2)
    start(cluster, 1, 2, 3)
    vouch(cluster)
    if is_replaced and not until(
        lambda: all(0 not in nodes for nodes in replicas(cluster).values()), 40
    ):
        undecided("node 0 was not replaced")
    start(cluster, 0)
    if not until(lambda: "left only on node 0" in cluster.tarn("status").stdout, 20):
        undecided("the rollback was not noticed")
    lose_disk(cluster, 1, 2)
    start(cluster, 1, 2)
    time.sleep(2)
    print(cluster.tarn("recover", "--yes", "--accept-loss"), cluster.tarn("accept", "--all"))
    time.sleep(3)
    found = client(
        cluster, "print(np.unique(tarn.open('a')[...], return_counts=True))", env={"TARN_WAIT": "5"}
    )
    erased = (cluster.dir / "node-0/node.log").read_text().count("will be replaced")
    print(cluster.tarn("status").stdout, found, flush=True)
    cluster.down()
    return f"{found}, and node 0 erased {erased} logs"


KEPT = "(array([2]),"
if not (control := trial(False)).startswith(KEPT):
    undecided(f"the control: {control}")
found = trial(True)
verdict(
    found.startswith(KEPT), f"2 was saved, and after the steps to keep it the array holds {found}"
)
