"""Blocks that no replica has are given up only with --accept-loss, which names their arrays. They can then be overwritten."""

from _nodes import client, kill, prepare, settle, start, status, until
from rig import TARN, Cluster, undecided, verdict

cluster = Cluster(3)
prepare(cluster, "save('overwritten', 4); save('untouched', 4)")
settle(cluster)
held = status(cluster)["nodes"][2]["bytes_held"]
kill(cluster, 2)
full = cluster.start(
    TARN,
    "node",
    "--one-user",
    "--cluster",
    cluster.dir / "cluster.toml",
    "--id",
    2,
    "--dir",
    cluster.dir / "node-2",
    "--disk",
    held // 2,  # No room for the new version, even once the old one has been freed.
    "--log",
    cluster.dir / "node-2/node.log",
)
settle(cluster)
prepare(cluster, "tarn.open('overwritten')[...] = values(4, 2)")
kill(cluster, 0, 1)
for node in (0, 1):
    (cluster.dir / f"node-{node}/store/blobs.index").unlink()
start(cluster, 0, 1)
if not until(lambda: status(cluster)["serving"], 60):
    undecided("the cluster did not resume")
cluster.tarn("recover", "--yes")
before = client(cluster, "tarn.open('overwritten')[0]; print('readable')")
state = status(cluster)["nodes"][0]["state"]
recovered = cluster.tarn("recover", "--yes", "--accept-loss")
lost = client(cluster, "print(check('overwritten', 4))")
full.kill()
prepare(cluster, "tarn.open('overwritten')[...] = values(4, 3)")
after = client(cluster, "print(check('overwritten', 4, 3), check('untouched', 4))")
named = [line.split(":")[0] for line in recovered.stdout.splitlines() if "are lost" in line]
verdict(
    "no replica of group" in before
    and "no replica of group" in lost
    and (state, recovered.returncode, named, after)
    == ("recovering", 1, ["overwritten"], "whole whole"),
    f"node 0 was {state}, and a read gave: {before[:80]}. The command said {recovered.stdout + recovered.stderr!r}, and then: {lost}; {after}",
)
