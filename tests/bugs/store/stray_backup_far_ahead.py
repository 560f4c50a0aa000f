"""One node's backup from a history that the cluster has left behind undoes no saved write, also if it is far ahead and all restart."""

import shutil

from _nodes import client, prepare
from rig import Cluster, must, verdict

cluster = Cluster(3)
prepare(cluster, "tarn.create('a', (1 << 16,), 'int64', block=(1 << 16,))[0] = 1")
cluster.down()
must("cp", "-a", cluster.dir, "monday")
cluster.up()
prepare(cluster, "a = tarn.open('a')\nfor n in range(600): a[:1000] = np.arange(1000) + 9 + n")
cluster.down()
must("cp", "-a", cluster.dir, "tuesday")
shutil.rmtree(cluster.dir)
must("cp", "-a", "monday", cluster.dir)
cluster.up()
prepare(cluster, "tarn.open('a')[0] = 3")
cluster.down()
shutil.rmtree(cluster.dir / "node-1")
must("cp", "-a", "tuesday/node-1", cluster.dir)
cluster.tarn("up", "--dir", cluster.dir)
found = client(cluster, "print(tarn.open('a')[0])")
verdict(not found.isdigit() or found == "3", f"3 was saved, and a read gave {found}")
