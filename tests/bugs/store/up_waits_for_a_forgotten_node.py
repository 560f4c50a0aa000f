"""`tarn up` does not return while programs could still take the map of a node that a restore has left out.

The restored nodes have moved to another address, and don't know of that node. So it is never refused.
"""

import shutil

from _nodes import kill, settle, status, until
from rig import TARN, Cluster, must, undecided, verdict


def moved(text: str) -> str:
    return text.replace('host = "127.0.0.1"', 'host = "127.0.0.2"', 3)


cluster = Cluster(3)
file = cluster.dir / "cluster.toml"
cluster.down()
must("cp", "-a", cluster.dir, "backup")
first = file.read_text()
cluster.up()
must(TARN, "add", env=cluster.env)
if not until(lambda: status(cluster)["nodes"][3]["replicas"] > 0, 60):
    undecided("no replica moved to the new node")
settle(cluster)
later = file.read_text()
kill(cluster, 0, 1, 2)
for node in range(3):
    shutil.rmtree(cluster.dir / f"node-{node}")
    must("cp", "-a", f"backup/node-{node}", cluster.dir)
file.write_text(moved(first))
must(TARN, "up", "--dir", cluster.dir, "--only", 0, 1, 2)
settle(cluster)
file.write_text(moved(later))

up = cluster.tarn("up", "--dir", cluster.dir)
named = up.returncode != 0 and "may still reach node 3" in up.stderr
verdict(named, f"it exited with {up.returncode}: {up.stderr}")
