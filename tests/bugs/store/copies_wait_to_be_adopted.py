"""Copies of most stores serve nothing, whatever made them and however often they restart, until they are adopted."""

import shutil

from _nodes import client, kill, prepare, put_back, settle, start, status, until
from rig import TARN, Cluster, must, verdict

READ = "print(np.unique(tarn.open('a')[...]))"


def expect(value: int, when: str) -> None:
    if (found := client(cluster, READ)) != f"[{value}]":
        verdict(False, f"{when}, the array should hold {value}, and holds {found}")


cluster = Cluster(3)
prepare(cluster, "tarn.create('a', (12, 1024), 'int64', block=(1, 1024))[...] = 1")
cluster.down()
must("cp", "-a", cluster.dir, "backup")
must("tar", "cf", "backup.tar", "-C", cluster.dir, "node-1")
cluster.up()
prepare(cluster, "tarn.open('a')[...] = 2")
for node in range(3):
    kill(cluster, node)
    put_back(cluster, "backup", node)
    cluster.up()
expect(2, "after each node in turn was given its backup")

cluster.down()
for node in (0, 1):
    shutil.move(cluster.dir / f"node-{node}", f"original-{node}")
must("cp", "-a", "backup/node-0", cluster.dir)
must("tar", "xf", "backup.tar", "-C", cluster.dir)
for _ in range(2):
    start(cluster, 0, 1, 2)
    if not until(lambda: "nodes 0-1 are copies" in cluster.tarn("status").stdout, 30):
        verdict(False, f"on two copies, `tarn status` says: {cluster.tarn('status').stdout}")
    if until(lambda: any(group["leader"] is not None for group in status(cluster)["groups"]), 1.5):
        verdict(False, "two copies and one original serve")
    cluster.down()

must(TARN, "restore", "--adopt", env=cluster.env)
cluster.up()
settle(cluster)
expect(1, "after the copies were adopted")

# Nothing was destroyed, so the restore can be undone.
cluster.down()
for node in (0, 1):
    shutil.rmtree(cluster.dir / f"node-{node}")
    shutil.move(f"original-{node}", cluster.dir / f"node-{node}")
shutil.rmtree(cluster.dir / "node-2/store")
shutil.move(cluster.dir / "node-2/old-store-1", cluster.dir / "node-2/store")
must(TARN, "restore", "--adopt", env=cluster.env)
cluster.up()
expect(2, "after the originals were adopted in turn")
verdict(True, "the copies waited, and then became the cluster")
