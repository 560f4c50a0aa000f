"""After all nodes were started on empty folders, the empty cluster stops serving when one real folder is back."""

from _nodes import client, prepare, status, until
from rig import SCRATCH, TARN, Cluster, undecided, verdict

cluster = Cluster(3)
prepare(cluster, "save('a', 2)")
cluster.down()
file = cluster.dir / "cluster.toml"


def start_on(node, folder):
    return cluster.start(
        TARN, "node", "--cluster", file, "--id", node, "--dir", folder, "--one-user"
    )


empty = [start_on(node, SCRATCH / f"empty-{node}") for node in range(3)]
if not until(lambda: status(cluster)["serving"], 10):
    verdict(True, "the empty folders did not serve")
empty[0].kill()
empty[0].wait()
start_on(0, cluster.dir / "node-0")
if not until(lambda: [node["state"] for node in status(cluster)["nodes"]][:1] == ["failing"], 30):
    undecided("the real folder's node did not hear of the others")
until(lambda: not status(cluster)["serving"], 6, 0.5)
names = client(cluster, "print(tarn.names())", limit=10)
verdict(names != "[]", f"the arrays are {names}")
