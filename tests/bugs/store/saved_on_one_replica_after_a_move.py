"""A write that is under way during a drain can be acknowledged with some blocks on one replica, and the loss of one disk then loses them.

Promise: promise 1 of docs/guarantees.md: an acknowledged write is "on at least two of its block's three replicas. It survives the
loss of any one machine or disk". docs/internals/storage.md: "Three rules keep a blob on two voters while a group's members change".
What happens: node 3 is replacing node 2. Nodes 1 and 3 pause for a few seconds, as when their rack's link drops, so a save's first blocks
go to nodes 0 and 2 alone. The save is long, for which half a second's pause of its program stands in. Nodes 1 and 3 return, the move
ends, and node 2 deletes its copies. Then the save commits and returns, with every node well. Node 0's disk is lost within the next
seconds, before repair has copied them, and the array can never be read.
Expected: the array is whole.
How often: nearly every run, as it rests on timing.
Cause: Repair::has_searched (store/blobs/repair.cpp) lists the peers' uploads once, when the move begins, and Uploads::must_wait
(store/blobs/uploads.cpp) does not wait for a stalled member. So nothing looks at later uploads before the old voter is removed.
"""

# Open bug: expected to fail.

import signal
import time

from _nodes import VALUES, client, lose_disk, prepare, replicas, settle, status, until
from rig import TARN, Cluster, undecided, verdict

cluster = Cluster(3)
prepare(cluster, "save('old', 6); tarn.create('a', (320 << 17,), 'int64')")
settle(cluster)
writer = cluster.start(
    "/usr/bin/python3",
    "-c",
    VALUES
    + """
a, new = tarn.open('a'), values(320)
print(flush=True), input()
a[...] = new
print('saved', flush=True)
""",
)
writer.stdout.readline()

blobs = cluster.dir / "node-2/store/blobs.data"
before = blobs.stat().st_size
cluster.start(TARN, "add", "--replace", 2)
if not until(
    lambda: any(n["id"] == 3 and n.get("blobs_missing") for n in status(cluster)["nodes"]), 20, 0.02
):
    undecided("node 3 got no replica")
time.sleep(0.7)
for node in (1, 3):
    cluster.signal(node, signal.SIGSTOP)
time.sleep(1.5)
print(file=writer.stdin, flush=True)
until(lambda: blobs.stat().st_size > before + (112 << 20), 20, 0.005)
writer.send_signal(signal.SIGSTOP)
time.sleep(0.3)
for node in (1, 3):
    cluster.signal(node, signal.SIGCONT)
until(lambda: sum(2 not in nodes for nodes in replicas(cluster).values()) >= 4, 1.7, 0.02)
writer.send_signal(signal.SIGCONT)
if writer.stdout.readline().strip() != "saved":
    undecided(f"the save failed: {writer.stderr.read()[-300:]}")

lose_disk(cluster, 0)
cluster.tarn("up", "--dir", cluster.dir)
found = client(cluster, "print(check('a', 320))")
verdict(
    found == "whole", f"the save returned, node 0 alone lost its disk, and the array is: {found}"
)
