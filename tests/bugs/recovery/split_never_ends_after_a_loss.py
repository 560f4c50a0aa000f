"""A split ends, and the added node is used, even if a loss is accepted meanwhile."""

import os
import shutil
import time

from _nodes import accept_arrays, kill, prepare, start, status, until
from _racks import syncs_of_a_hard_disk
from rig import TARN, Cluster, must, undecided, verdict

SLOW = syncs_of_a_hard_disk()  # This only makes the moment easier to meet.


def balances(during_split: bool) -> tuple[bool, str]:
    cluster = Cluster(6)
    prepare(
        cluster, "save('rain', 12)\nrain = tarn.open('rain')\nfor k in range(60): rain[::4096] = k"
    )
    cluster.down()
    os.environ |= SLOW
    cluster.up()
    must(TARN, "add", "--dir", cluster.dir)
    del os.environ["LD_PRELOAD"]
    logs = list(cluster.dir.glob("node-*/node.log"))
    sign = "splitting each" if during_split else "moving group"
    if not until(lambda: any(sign in log.read_text() for log in logs), 30, 0.0005):
        undecided("no split began")
    kill(cluster, 3, 4, 5)
    for node in 4, 5:
        shutil.rmtree(cluster.dir / f"node-{node}")
    start(cluster, 3, 4, 5)
    time.sleep(2)
    must(TARN, "recover", "--yes", "--accept-loss", env=cluster.env)
    accept_arrays(cluster)
    ended = until(
        lambda: not (now := status(cluster))["groups_splitting"] and now["nodes"][6]["replicas"],
        40,
        0.5,
    )
    now = status(cluster)
    cluster.down()
    return (
        ended,
        f"{now['groups_splitting']} groups are splitting, and the added node has {now['nodes'][6]['replicas']} replicas",
    )


right, saw = balances(during_split=False)
if not right:
    undecided(f"the control failed: {saw}")
verdict(*balances(during_split=True))
