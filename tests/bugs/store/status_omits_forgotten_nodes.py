"""`tarn status` names a node that still runs though a restore has made the cluster forget it."""

import shutil

from _nodes import kill, status, until
from rig import TARN, Cluster, must, verdict

cluster = Cluster(3)
cluster.down()
must("cp", "-a", cluster.dir, "backup")
cluster.up()
must(TARN, "add", env=cluster.env)
seen = [status(cluster).get("nodes_outside")]
kill(cluster, 0, 1, 2)
for node in range(3):
    shutil.rmtree(cluster.dir / f"node-{node}")
    must("cp", "-a", f"backup/node-{node}", cluster.dir)
must(TARN, "up", "--dir", cluster.dir, "--only", 0, 1, 2)
until(lambda: status(cluster)["serving"] and len(status(cluster)["nodes"]) == 3, 60)
seen.append(status(cluster).get("nodes_outside"))
shutil.copy("backup/cluster.toml", cluster.dir)
seen.append(status(cluster).get("nodes_outside"))
said = cluster.tarn("status").stdout
kill(cluster, 3)
seen.append(status(cluster).get("nodes_outside"))
verdict(
    seen == [[], [3], [3], []] and "not in the cluster: node 3." in said,
    f"outside the cluster as a member, forgotten, unlisted and stopped: {seen}. It said: {said}",
)
