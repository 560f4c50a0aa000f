"""A block whose contents are lost never reads as an earlier version with later elements on top."""


import time

from _nodes import accept_arrays, client, kill, lose_disk, prepare, settle, start, status
from rig import TARN, Cluster, undecided, verdict

cluster = Cluster(3)
prepare(cluster, "save('a', 1); save('other', 2)")
settle(cluster)
held = status(cluster)["nodes"][2]["bytes_held"]
kill(cluster, 2)
file, folder = cluster.dir / "cluster.toml", cluster.dir / "node-2"
words = ("--cluster", file, "--id", 2, "--dir", folder, "--log", folder / "node.log")
# It has no room for the new version, even once the old one has been freed.
full = cluster.start(TARN, "node", "--one-user", *words, "--disk", held // 2)
settle(cluster)
prepare(cluster, "tarn.open('a')[...] = values(1, 2)")
prepare(cluster, "tarn.open('a').fetch_add(5, 1)")
time.sleep(1)
lose_disk(cluster, 0, 1)
start(cluster, 0, 1)
time.sleep(2)
recovered = cluster.tarn("recover", "--yes", "--accept-loss")
if "a: " not in recovered.stdout:
    undecided(f"no block was lost: {recovered.stdout + recovered.stderr}")
before = client(cluster, "print(check('a', 1))")
if "in doubt" not in before:
    verdict(False, f"against the earlier version: {before}")
accept_arrays(cluster)
after = client(cluster, "print(check('a', 1))")
full.kill()
verdict(
    "no replica of group" in after, f"once it is accepted, against the earlier version: {after}"
)
