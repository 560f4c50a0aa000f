"""After a restore, a node that is given a later backup copies its data anew, also if a node was added between the backups."""

import shutil

from _nodes import is_healthy, lose_disk, prepare, start, status, until
from rig import TARN, Cluster, must, verdict

cluster = Cluster(3)
prepare(cluster, "tarn.create('a', (64, 1024), 'int64', block=(1, 1024))[...] = 1")
cluster.down()
must("cp", "-a", cluster.dir, "monday")
cluster.up()
must(TARN, "add", env=cluster.env)
until(
    lambda: is_healthy(cluster)
    and all(n.get("replicas", 0) >= 3 for n in status(cluster)["nodes"]),
    60,
)
prepare(cluster, "a = tarn.open('a')\nfor k in range(20): a[:, :100] = 1000 + k")
cluster.down()
must("cp", "-a", cluster.dir, "tuesday")
shutil.rmtree(cluster.dir)
must("cp", "-a", "monday", cluster.dir)
cluster.up()
prepare(cluster, "tarn.open('a')[:, 0] = 3")
lose_disk(cluster, 0)
must("cp", "-a", "tuesday/node-0", cluster.dir)
start(cluster, 0)
healed = until(lambda: is_healthy(cluster), 15)
verdict(healed, f"node 0 is {status(cluster)['nodes'][0]['state']}")
