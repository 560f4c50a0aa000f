"""The first nodes of a grown cluster, on empty folders and with their first cluster.toml, serve no empty cluster."""

import shutil

from _nodes import client, prepare, settle, status, until
from rig import SCRATCH, TARN, Cluster, must, verdict

cluster = Cluster(3)
prepare(cluster, "save('a', 2)")
first_file = shutil.copy(cluster.dir / "cluster.toml", cluster.dir / "first.toml")
must(TARN, "add", "--dir", cluster.dir)
settle(cluster)
cluster.down()
for node in range(3):
    folder = SCRATCH / f"empty-{node}"
    cluster.start(
        TARN, "node", "--cluster", first_file, "--id", node, "--dir", folder, "--one-user"
    )
if not until(lambda: status(cluster)["serving"], 10):
    verdict(True, "the nodes did not serve")
names = client(cluster, "print(tarn.names())", limit=10)
verdict(names != "[]", f"the arrays are {names}")
