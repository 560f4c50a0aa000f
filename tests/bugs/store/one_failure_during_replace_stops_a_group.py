"""While a node is replaced by one on the same machine, a group has only two voters, and the loss of either stops it for good.

Promise: "Nodes can be added, drained, replaced and restarted in turn, with no error to any program. One node at a time may also
fail meanwhile" (docs/guarantees.md). Saved writes "survive any single machine crashing" (the brief).
What happens: three machines have a node each. Node 0 is replaced by node 3 on its machine, whose disk takes 0.3 s for a sync. Node 1
dies after node 0 has left a group and before node 3 is promoted. Nodes 0, 2 and 3 are up and hold all the data, but the group needs
both of nodes 1 and 2. Reads fail, no repair starts, and `tarn recover` can do nothing. Machines with several nodes get such moves from
balancing and repair too. If such a move is redirected in that gap, the group can go down to one voter, which acknowledges writes alone.
Expected: the array is read.
How often: every time here. With quick disks the gap lasts some milliseconds for each group.
Cause: next_change (store/catalog/reshaper.cpp) removes the old voter first if the two share a machine. The swap needs one joint step.
"""

# Open bug: expected to fail.

import time

from _nodes import applied, client, kill, on_machines, prepare, settle, slow_syncs, status
from rig import TARN, must, verdict

cluster = on_machines("abc")
cluster.up()
prepare(cluster, "save('a', 6)")
settle(cluster)

replace = cluster.start(TARN, "add", "--replace", 0, env=slow_syncs())


def behind() -> set[tuple[object, int]]:
    """The groups that have committed an entry without node 0."""
    return {
        (group, of[0])
        for group, of in applied(cluster).items()
        if group != "catalog" and 0 in of and of[0] + 1 == min(of[1], of[2])
    }


before: set[tuple[object, int]] = set()
while replace.poll() is None and not before & (now := behind()):
    before = now
    time.sleep(0.02)
kill(cluster, 1)
must("sleep", 3)
recovered = cluster.tarn("recover", "--yes")
found = client(cluster, "print(check('a', 6))")
up = [node["id"] for node in status(cluster)["nodes"] if node["state"] == "up"]
verdict(
    found == "whole",
    f"with nodes {up} up, the array is: {found[:110]}. Then: {recovered.stdout}{recovered.stderr}",
)
