"""After a restore from before `tarn add`, the next node that is added does not start on the forgotten node's folder."""

import shutil

from _nodes import settle, status
from rig import TARN, Cluster, must, verdict

cluster = Cluster(3)
cluster.down()
must("cp", "-a", cluster.dir, "backup")
cluster.up()
must(TARN, "add", env=cluster.env)
settle(cluster)
cluster.down()
for node in range(3):
    shutil.rmtree(cluster.dir / f"node-{node}")
must("cp", "-a", "backup/.", cluster.dir)
cluster.up()
must(TARN, "add", env=cluster.env)
members = [node["id"] for node in status(cluster)["nodes"]]
verdict(members == [0, 1, 2, 4], f"the members are {members}")
