"""A node that is given a later backup copies its data anew, also after a drain, or after another node had such a backup."""

import shutil

from _nodes import is_healthy, lose_disk, prepare, settle, start, status, until
from rig import TARN, Cluster, must, verdict


def put_back(cluster: Cluster, node: int) -> bool:
    lose_disk(cluster, node)
    must("cp", "-a", f"{cluster.dir}.tuesday/node-{node}", cluster.dir)
    start(cluster, node)
    return until(lambda: is_healthy(cluster), 15)


def heals_after(before) -> bool:
    cluster = Cluster(3)
    prepare(cluster, "tarn.create('a', (64, 1024), 'int64', block=(1, 1024))[...] = 1")
    cluster.down()
    must("cp", "-a", cluster.dir, f"{cluster.dir}.monday")
    cluster.up()
    must(TARN, "add", env=cluster.env)
    until(lambda: all(n.get("replicas", 0) >= 3 for n in status(cluster)["nodes"]), 60)
    settle(cluster)
    prepare(cluster, "tarn.open('a')[:, 0] = 2")
    cluster.down()
    shutil.move(cluster.dir, f"{cluster.dir}.tuesday")
    must("cp", "-a", f"{cluster.dir}.monday", cluster.dir)
    cluster.up()
    prepare(cluster, "tarn.open('a')[:, 0] = 3")
    before(cluster)
    settle(cluster)
    healed = put_back(cluster, 0)
    cluster.down()
    return healed


drain = heals_after(lambda cluster: must(TARN, "add", "--replace", 1, env=cluster.env))
backup = heals_after(lambda cluster: put_back(cluster, 1))
verdict(
    drain and backup, f"node 0 caught up after a drain: {drain}; after another's backup: {backup}"
)
