"""A disk that comes back keeps the blocks that an accepted loss gave up, though the last replica had all of its log."""

import shutil

from _filling import run_node
from _nodes import applied, client, kill, lose_disk, prepare, settle, start, status, until
from rig import Cluster, undecided, verdict


def are_logs_level() -> bool:
    groups = applied(cluster).values()
    return bool(groups) and all(len(of) == 3 and len(set(of.values())) == 1 for of in groups)


cluster = Cluster(3)
settle(cluster)
kill(cluster, 2)
prepare(cluster, "save('a', 24)")
small = run_node(cluster, 2, "2M")
if not until(lambda: are_logs_level() and status(cluster)["nodes"][2].get("blobs_missing"), 30):
    undecided("node 2 did not get the log alone")
cluster.down()
small.terminate()
small.wait()
shutil.move(cluster.dir / "node-0", "unmounted")
shutil.rmtree(cluster.dir / "node-1")
cluster.tarn("up", "--dir", cluster.dir, "--only", 0, 1, 2)
if "blocks are lost" not in (done := cluster.tarn("recover", "--yes", "--accept-loss")).stdout:
    undecided(f"no block was given up: {done}")
settle(cluster)

lose_disk(cluster, 0)
shutil.move("unmounted", cluster.dir / "node-0")
start(cluster, 0)
is_named = until(lambda: "left only on node 0" in cluster.tarn("status").stdout, 60)
lose_disk(cluster, 1, 2)
start(cluster, 1, 2)
print(cluster.tarn("recover", "--yes", "--accept-loss"))
cluster.tarn("accept", "--all")
found = client(cluster, "print(check('a', 24))")
verdict(is_named and found == "whole", f"status names it: {is_named}. Its array: {found}")
