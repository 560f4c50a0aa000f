"""Copies of stores that release 0.3.0 last used serve nothing until they are adopted, even if the copies kept no file's time.

No design can see this: such a copy has the same bytes and times as a store that was written just then.
"""

# Open bug: expected to fail.

import shutil
from pathlib import Path

from _nodes import status, until
from rig import TARN, Cluster, must, verdict

cluster = Cluster(3)
cluster.down()
for node in cluster.dir.glob("node-?"):
    shutil.rmtree(node)
must(
    "tar",
    "-x",
    "--touch",
    "-f",
    Path(__file__).parents[2] / "store/release/nodes.tar.xz",
    "-C",
    cluster.dir,
)
node = (TARN, "node", "--cluster", cluster.dir / "cluster.toml", "--one-user")
for k in range(3):
    cluster.start(*node, "--id", k, "--dir", cluster.dir / f"node-{k}")
until(lambda: status(cluster)["serving"] or "are copies" in cluster.tarn("status").stdout, 30)
verdict(not status(cluster)["serving"], cluster.tarn("status").stdout)
