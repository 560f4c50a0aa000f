"""Replacing each node's disk in turn, each time waiting until Tarn says that the node has caught up, loses every saved block.

Promise: "A node with an empty, old or damaged disk catches up by itself. One of a block's three at a time" and promise 1
(docs/guarantees.md). `tarn up` "returns once ... the nodes that it started have caught up", and the state `up` in `tarn status`
means "its replicas have caught up" (docs/operate/commands.md).
What happens: an emptied node counts as caught up once it has the log. It has none of the blocks yet: their repair starts 2 s
later, at 128 MiB/s, which is hours for a real node. `tarn up` returns, and `tarn status` says `up` and "All 7 groups serve, with
all their replicas". The operator goes on to the next disk, and after the third the array is gone for good.
Expected: the array is whole. `tarn up` and the state `up` wait for the blocks.
How often: every time.
Cause: Raft::end_recovery (replication/raft_recovery.cpp) knows only the log, and Startup::check_serving (cli/startup.cpp) and
cli/status.cpp go by Role::kRecovering alone. Only Reshaper::check_replica asks blobs::Service::missing.
"""

# Open bug: expected to fail.

from _nodes import client, lose_disk, prepare, settle, status, until
from rig import Cluster, undecided, verdict


def replace_disks(waits_for_blocks: bool) -> tuple[str, str]:
    cluster = Cluster(3)
    prepare(cluster, "save('a', 256)")
    settle(cluster)
    for node in range(3):
        lose_disk(cluster, node)
        cluster.up()
        if not until(lambda: all(n["state"] == "up" for n in status(cluster)["nodes"]), 40):
            undecided(f"node {node} did not catch up")
        said = next(
            (line for line in cluster.tarn("status").stdout.splitlines() if "groups" in line), ""
        )
        if waits_for_blocks:
            settle(cluster)
    found = client(cluster, "print(check('a', 256))")
    cluster.down()
    return said, found


if (control := replace_disks(True)[1]) != "whole":
    undecided(f"even with a wait for blobs_missing, the array is {control}")
said, found = replace_disks(False)
verdict(
    found == "whole",
    f'after each disk all nodes were up, and status said "{said}"; then the array was: {found}',
)
