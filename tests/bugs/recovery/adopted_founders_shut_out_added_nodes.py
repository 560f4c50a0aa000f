"""Nodes that have replaced two founders give no stale read and take no write, once the founders are rolled back and have saved more.

No design can see such a rollback while the two sides are apart. So the operator does as "What a node can't see" says, in docs/operate/failures.md.
"""

import shutil

from _nodes import client, kill, prepare, roll_back, settle, start, status, until
from rig import TARN, Cluster, must, undecided, verdict

cluster = Cluster(3)
prepare(cluster, "tarn.create('a', (48, 1024), 'int64', block=(1, 1024))[...] = 1")
cluster.down()
must("cp", "-a", cluster.dir, "snapshot")
cluster.up()
for node in 0, 1:
    must(TARN, "add", "--replace", node, env=cluster.env)
if not until(lambda: [n["id"] for n in status(cluster)["nodes"]] == [2, 3, 4], 60):
    undecided("the founders did not leave")
prepare(cluster, "tarn.open('a')[...] = 2")
settle(cluster)
kill(cluster, 2, 3, 4)
roll_back(cluster, "snapshot", 0, 1, 2)
file = cluster.dir / "cluster.toml"
later = file.read_text()
shutil.copy("snapshot/cluster.toml", file)
must(TARN, "restore", "--adopt", "--dir", cluster.dir)
start(cluster, 0, 1, 2)
prepare(cluster, "tarn.open('a')[...] = 3")
kill(cluster, 0, 1, 2)
earlier = file.read_text()
file.write_text(later)
cluster.tarn("up", "--dir", cluster.dir, "--only", 3, 4)
USE = "a = tarn.open('a'); old = a[0, 0]; a[...] = 4; print(old)"
apart = client(cluster, USE, env={"TARN_WAIT": "3"}, limit=60)
cluster.down()
file.write_text(earlier)
start(cluster, 0, 1, 2)
found = client(cluster, USE)
verdict(
    apart.startswith("failed") and found == "3",
    f"3 was saved on the founders, who now read {found}. The others alone: {apart}",
)
