"""A new cluster starts though one node is restarted before the others have come up for the first time."""

import shutil

from _nodes import kill, start, status
from rig import Cluster, must, undecided, verdict


def set_up(restarts: bool) -> tuple[bool, str]:
    cluster = Cluster(3)
    cluster.down()
    for node in range(3):
        shutil.rmtree(cluster.dir / f"node-{node}")
    start(cluster, 0)
    must("sleep", 1)
    if restarts:
        kill(cluster, 0)
    up = cluster.tarn("up", "--dir", cluster.dir)
    serves = status(cluster)["serving"]
    cluster.down()
    return serves, up.stderr or "the cluster serves"


if not (control := set_up(False))[0]:
    undecided(f"with no restart: {control[1]}")
verdict(*set_up(True))
