"""The first nodes of a grown cluster, on empty folders and with their first cluster.toml, don't serve beside the added nodes."""

import shutil

from _nodes import kill, prepare, settle, status, until
from rig import SCRATCH, TARN, Cluster, must, verdict

cluster = Cluster(3)
prepare(cluster, "save('a', 2)")
first_file = shutil.copy(cluster.dir / "cluster.toml", cluster.dir / "first.toml")
for _ in range(2):
    must(TARN, "add", "--dir", cluster.dir)
settle(cluster)
kill(cluster, 0, 1, 2)
for node in range(3):
    folder = SCRATCH / f"empty-{node}"
    cluster.start(
        TARN, "node", "--cluster", first_file, "--id", node, "--dir", folder, "--one-user"
    )


def looks_well() -> bool:
    now = status(cluster)
    return now["serving"] and [node["state"] for node in now["nodes"]] == ["up"] * 5


mixed = until(looks_well, 6) and not until(lambda: not looks_well(), 8, 0.5)
verdict(not mixed, f"the nodes are {[node['state'] for node in status(cluster)['nodes']]}")
