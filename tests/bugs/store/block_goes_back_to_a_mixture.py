"""A block that `tarn recover --accept-loss` takes back holds a version that it once had."""

# Open bug: expected to fail.

import time

from _nodes import client, kill, lose_disk, prepare, settle, start, status
from rig import TARN, Cluster, undecided, verdict

cluster = Cluster(3)
prepare(cluster, "save('a', 1); save('other', 2)")
settle(cluster)
held = status(cluster)["nodes"][2]["bytes_held"]
kill(cluster, 2)
file, folder = cluster.dir / "cluster.toml", cluster.dir / "node-2"
words = ("--cluster", file, "--id", 2, "--dir", folder, "--log", folder / "node.log")
full = cluster.start(TARN, "node", "--one-user", *words, "--disk", held)
settle(cluster)
prepare(cluster, "tarn.open('a')[...] = values(1, 2)")
prepare(cluster, "tarn.open('a').fetch_add(5, 1)")
time.sleep(1)
lose_disk(cluster, 0, 1)
start(cluster, 0, 1)
time.sleep(2)
recovered = cluster.tarn("recover", "--yes", "--accept-loss")
if "went back to an earlier version" not in recovered.stdout:
    undecided(f"nothing went back: {recovered.stdout + recovered.stderr}")
said = client(cluster, "print(check('a', 1), tarn.open('a')[5] == values(1, 2)[5] + 1)")
full.kill()
verdict(
    said == "whole False", f"against the earlier version, and is element 5 of the lost one: {said}"
)
