"""After `tarn rekey`, a node that starts with its host's old `node.key` shows the old keys nothing."""

# Open bug: expected to fail.

import shutil

from _lab import PYTHON, until
from _shared_cluster import Shared
from rig import TARN, must, verdict

cluster = Shared(3)
source = "import tarn; tarn.create('a', (1 << 20,)).sum()"
must(PYTHON, "-c", source, env=cluster.env | {"TARN_POLICY": "workers"})
run = must(TARN, "history", env=cluster.env).splitlines()[1].split()[0]
for node in range(3):
    cluster.stop_node(node)
old = shutil.copytree(cluster.dir, cluster.top / "old")
must(TARN, "rekey", env=cluster.env)
for node in range(3):
    cluster.start_node(node)
cluster.wait()
cluster.stop_node(2)
cluster.dir = old
cluster.start_node(2)


def is_shown():
    return run in cluster.tarn("history", env={"TARN_CLUSTER": str(old / "cluster.toml")}).stdout


verdict(not until(is_shown, 10), f"whether the old operator's key lists run {run}: {is_shown()}")
