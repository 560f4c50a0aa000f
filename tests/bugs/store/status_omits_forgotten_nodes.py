"""`tarn status` names a node that still runs though a restore has made the cluster forget it."""

import shutil

from _nodes import kill, roll_back, status, until
from rig import TARN, Cluster, must, verdict


def expect(nodes: list[int], when: str) -> None:
    if not until(lambda: status(cluster).get("nodes_outside") == nodes, 60):
        verdict(False, f"{when}, it said: {cluster.tarn('status').stdout}")


cluster = Cluster(3)
cluster.down()
must("cp", "-a", cluster.dir, "backup")
cluster.up()
must(TARN, "add", env=cluster.env)
expect([], "while node 3 was a member")
kill(cluster, 0, 1, 2)
roll_back(cluster, "backup", 0, 1, 2)
must(TARN, "up", "--dir", cluster.dir, "--only", 0, 1, 2)
expect([3], "after the restore")
shutil.copy("backup/cluster.toml", cluster.dir)
expect([3], "once the file no longer listed node 3")
named = until(lambda: "not in the cluster: node 3." in cluster.tarn("status").stdout, 60)
kill(cluster, 3)
expect([], "once node 3 had stopped")
verdict(named, f"the JSON named node 3, and the text did: {named}")
