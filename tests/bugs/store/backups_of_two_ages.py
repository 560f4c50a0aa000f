"""Backups of different days don't serve half a loop: the older are named, and accepting that puts the array in doubt."""

from _nodes import client, prepare, put_back
from rig import TARN, Cluster, must, verdict

cluster = Cluster(6)
prepare(cluster, "tarn.create('a', (48, 1024), 'int64', block=(1, 1024))[...] = 1")
cluster.down()
must("cp", "-a", cluster.dir, "monday")
cluster.up()
prepare(cluster, "tarn.open('a')[...] = 2")
cluster.down()
must("cp", "-a", cluster.dir, "tuesday")
put_back(cluster, "tuesday", 0, 1, 2)
put_back(cluster, "monday", 3, 4, 5)
READ = "print(np.unique(tarn.open('a')[...]))"
up = cluster.tarn("up", "--dir", cluster.dir)
if up.returncode == 0:
    verdict(False, f"they were started, and the array holds {client(cluster, READ)}")
if "nodes 3-5 are older" not in up.stderr:
    verdict(False, up.stderr)
must(TARN, "recover", "--yes", "--accept-loss", env=cluster.env)
found = client(cluster, READ)
verdict("in doubt" in found, f"once the loss was accepted: {found}")
