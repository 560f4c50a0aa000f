"""The manual's steps keep what a returned disk has, also if the array in doubt was removed for good and made again meanwhile."""

import shutil
import time

from _nodes import client, kill, lose_disk, prepare, settle, start, status, until
from rig import TARN, Cluster, must, undecided, verdict

cluster = Cluster(3)
prepare(cluster, "save('a', 12, 1)")
settle(cluster)
kill(cluster, 2)
prepare(cluster, "tarn.open('a')[...] = values(12, 2)")
kill(cluster, 0, 1)
shutil.move(cluster.dir / "node-0", "unmounted")
shutil.rmtree(cluster.dir / "node-1")
cluster.tarn("up", "--dir", cluster.dir, "--only", 0, 1, 2)
must(TARN, "recover", "--yes", "--accept-loss", env=cluster.env)
must(TARN, "rm", "--now", "a", env=cluster.env)
prepare(cluster, "save('a', 12, 3)")
settle(cluster)

lose_disk(cluster, 0)
shutil.move("unmounted", cluster.dir / "node-0")
start(cluster, 0)
if not until(lambda: "left only on node 0" in cluster.tarn("status").stdout, 60):
    undecided("status does not name node 0")
time.sleep(2)
lose_disk(cluster, 1, 2)
start(cluster, 1, 2)
print(done := cluster.tarn("recover", "--yes", "--accept-loss"))
cluster.tarn("accept", "--all")
found = client(cluster, "print(check('a', 12, 2))")
held = status(cluster)["nodes"][0].get("bytes_held")
verdict(
    found == "whole",
    f"recover exited {done.returncode}. The disk's array: {found}. Node 0 holds {held} bytes",
)
