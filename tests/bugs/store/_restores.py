"""A cluster that is put back to a backup from before two of its three nodes were replaced."""

import shutil

from _nodes import client, prepare, settle
from rig import TARN, Cluster, must


def restored() -> Cluster:
    """It is stopped. Nodes 0 to 2 hold ones, and nodes 3 and 4 twos."""
    cluster = Cluster(3)
    prepare(cluster, "tarn.create('a', (64, 1024), 'int64', block=(1, 1024))[...] = 1")
    cluster.down()
    must("cp", "-a", cluster.dir, "backup")
    cluster.up()
    for node in (0, 1):
        must(TARN, "add", "--replace", node, env=cluster.env)
    settle(cluster)
    prepare(cluster, "tarn.open('a')[...] = 2")
    cluster.down()
    shutil.copy(cluster.dir / "cluster.toml", cluster.dir / "later.toml")
    for node in range(3):
        shutil.rmtree(cluster.dir / f"node-{node}")
    must("cp", "-a", "backup/.", cluster.dir)
    return cluster


def start_added(cluster: Cluster, nodes: tuple[int, ...] = (3, 4)) -> None:
    for node in nodes:
        file, folder = cluster.dir / "later.toml", cluster.dir / f"node-{node}"
        cluster.start(TARN, "node", "--cluster", file, "--id", node, "--dir", folder, "--one-user")


def values(cluster: Cluster) -> str:
    return client(cluster, "print(np.unique(tarn.open('a')[...]))", limit=10)
