"""`tarn up` stops the node that it started, and says why, if the running nodes refuse it."""


import shutil
import sys

from rig import HERE, Cluster, verdict

sys.path.append(str(HERE.parent / "store"))
from _nodes import is_running, kill

cluster = Cluster(3)
kill(cluster, 1)
other = Cluster(3)
other.down()
for key in "node.key", "client.key":
    shutil.copy(other.dir / key, cluster.dir / key)
up = cluster.tarn("up", "--dir", cluster.dir, limit=20)
stays = (cluster.dir / "node-1.pid").exists() and is_running(cluster.pid(1))
verdict(
    "wrong key" in up.stderr and not stays,
    f"node 1 {'still runs' if stays else 'was stopped'}, and tarn up said: {up.stderr}",
)
