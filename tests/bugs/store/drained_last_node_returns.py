"""After an interrupted drain of the last node, which was down, `tarn up` succeeds and `tarn status` lists only members."""

import time

from _nodes import kill, prepare, status, until
from rig import TARN, Cluster, undecided, verdict

node, cluster = 3, Cluster(4)
prepare(cluster, "tarn.create('a', (48, 64), 'int64', block=(1, 64))[...] = 1")
kill(cluster, node)
drain = cluster.start(TARN, "drain", node)
drain.stderr.readline()
drain.kill()
if not until(lambda: node not in [n["id"] for n in status(cluster)["nodes"]], 60):
    undecided("the node did not leave")
time.sleep(1)
up = cluster.tarn("up", "--dir", cluster.dir)
listed = {n["id"]: n["state"] for n in status(cluster)["nodes"]}
verdict(
    up.returncode == 0 and node not in listed,
    f"up exited {up.returncode}: {up.stderr.strip()[-120:]} Status lists {listed}",
)
