"""The manual's steps keep what a returned disk has, also if the groups have split since its loss was accepted."""

import shutil
import time

from _nodes import accept_arrays, client, kill, lose_disk, prepare, settle, start, status, until
from rig import TARN, Cluster, must, undecided, verdict


def has_grown() -> bool:
    now = status(cluster)
    return now.get("groups_retired") and not now["groups_splitting"] and not now["groups_moving"]


cluster = Cluster(3)
prepare(cluster, "save('a', 12, 1)")
settle(cluster)
kill(cluster, 2)
prepare(cluster, "tarn.open('a')[...] = values(12, 2); save('only', 12, 5)")
kill(cluster, 0, 1)
shutil.move(cluster.dir / "node-0", "unmounted")
shutil.rmtree(cluster.dir / "node-1")
cluster.tarn("up", "--dir", cluster.dir, "--only", 0, 1, 2)
must(TARN, "recover", "--yes", "--accept-loss", env=cluster.env)
accept_arrays(cluster)
prepare(cluster, "tarn.open('a')[...] = values(12, 3)")
must(TARN, "add", env=cluster.env)
if not until(has_grown, 90):
    undecided("the groups did not split")
settle(cluster)

lose_disk(cluster, 0)
shutil.move("unmounted", cluster.dir / "node-0")
start(cluster, 0)
if not until(lambda: "left only on node 0" in cluster.tarn("status").stdout, 60):
    undecided("status does not name node 0")
time.sleep(3)
lose_disk(cluster, 1, 2, 3)
start(cluster, 1, 2, 3)
print(done := cluster.tarn("recover", "--yes", "--accept-loss"))
cluster.tarn("accept", "--all")
found = client(cluster, "print(check('a', 12, 2), '/', check('only', 12, 5))")
print(cluster.tarn("status").stdout)
verdict(found == "whole / whole", f"recover exited {done.returncode}. The disk's arrays: {found}")
