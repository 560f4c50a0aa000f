"""Copies of stores that an early release last used serve nothing until they are adopted, and are whole then."""

import shutil
import tarfile
from pathlib import Path

from _nodes import client, status, until
from rig import TARN, Cluster, verdict

cluster = Cluster(3)
cluster.down()
for node in cluster.dir.glob("node-?"):
    shutil.rmtree(node)
with tarfile.open(Path(__file__).parents[2] / "store/release/nodes.tar.xz") as archive:
    archive.extractall(cluster.dir)

for start in ("first", "second"):
    node = (TARN, "node", "--cluster", cluster.dir / "cluster.toml", "--one-user")
    running = [
        cluster.start(*node, "--id", k, "--dir", cluster.dir / f"node-{k}") for k in range(3)
    ]
    until(lambda: status(cluster)["serving"] or "are copies" in cluster.tarn("status").stdout, 30)
    if "are copies" not in (said := cluster.tarn("status").stdout):
        verdict(False, f"after their {start} start: {said}")
    for process in running:
        process.terminate()
    for process in running:
        process.wait()
cluster.up()
found = client(cluster, "print(tarn.open('counts')[7])")
verdict(found == "949", f"once they are adopted, an element that was 949 is {found}")
