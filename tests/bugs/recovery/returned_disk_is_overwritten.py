"""A disk that comes back after its loss was accepted keeps the writes that only it has, and the manual's steps bring them back."""

import shutil

from _nodes import accept_arrays, client, kill, lose_disk, prepare, settle, start, until
from rig import TARN, Cluster, must, verdict

cluster = Cluster(3)
prepare(cluster, "save('a', 3, 1)")
settle(cluster)
kill(cluster, 2)
prepare(cluster, "tarn.open('a')[...] = values(3, 2); save('only', 2, 5)")
kill(cluster, 0, 1)
shutil.move(cluster.dir / "node-0", "unmounted")
shutil.rmtree(cluster.dir / "node-1")
cluster.tarn("up", "--dir", cluster.dir, "--only", 0, 1, 2)
must(TARN, "recover", "--yes", "--accept-loss", env=cluster.env)
accept_arrays(cluster)
prepare(cluster, "tarn.open('a')[...] = values(3, 3)")
settle(cluster)

lose_disk(cluster, 0)
shutil.move("unmounted", cluster.dir / "node-0")
start(cluster, 0)
is_named = until(lambda: "left only on node 0" in cluster.tarn("status").stdout, 60)
kill(cluster, 0)
start(cluster, 0)
meanwhile = client(cluster, "print(check('a', 3, 3))")

lose_disk(cluster, 1, 2)
start(cluster, 1, 2)
print(cluster.tarn("recover", "--yes", "--accept-loss"))
cluster.tarn("accept", "--all")
found = client(cluster, "print(check('a', 3, 2), check('only', 2, 5))")
verdict(
    is_named and (meanwhile, found) == ("whole", "whole whole"),
    f"status names it: {is_named}. Later writes: {meanwhile}. Its own: {found}",
)
