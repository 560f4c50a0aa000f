"""If two disks of a group come back in turn, `tarn status` names the third node, and emptying that lets `tarn recover` resume."""

import shutil

from _nodes import accept_arrays, client, kill, lose_disk, prepare, settle, until
from rig import TARN, Cluster, must, verdict

cluster = Cluster(3)
prepare(cluster, "save('a', 3, 1)")
settle(cluster)
kill(cluster, 2)
prepare(cluster, "tarn.open('a')[...] = values(3, 2); save('only', 2, 5)")
kill(cluster, 0, 1)
for node in 0, 1:
    shutil.move(cluster.dir / f"node-{node}", f"unmounted-{node}")
cluster.tarn("up", "--dir", cluster.dir, "--only", 0, 1, 2)
must(TARN, "recover", "--yes", "--accept-loss", env=cluster.env)
accept_arrays(cluster)
prepare(cluster, "tarn.open('a')[...] = values(3, 3)")
settle(cluster)


def is_named(node: int) -> bool:
    return f"left only on node {node}." in cluster.tarn("status").stdout


for node, named in (0, 0), (1, 2):
    lose_disk(cluster, node)
    shutil.move(f"unmounted-{node}", cluster.dir / f"node-{node}")
    cluster.tarn("up", "--dir", cluster.dir, "--only", node)
    if not until(lambda: is_named(named), 30):
        verdict(False, f"with disk {node} back: {cluster.tarn('status').stdout}")
lose_disk(cluster, 2)
cluster.tarn("up", "--dir", cluster.dir, "--only", 2)
if not until(lambda: cluster.tarn("recover", "--yes").returncode == 0, 30, 0.5):
    verdict(False, f"it does not resume: {cluster.tarn('status').stdout}")


def read() -> str:
    cluster.tarn("accept", "--all")
    return client(cluster, "print(check('a', 3, 2), check('only', 2, 5))")


verdict(until(lambda: read() == "whole whole", 30), f"the disks' arrays: {read()}")
