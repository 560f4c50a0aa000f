"""Machines that are added to a full cluster never get any data, so writes are refused for good. No node fails.

Promise: docs/operate/failures.md, "Once two of a block's three disks are full, Tarn refuses nearly all writes to it ... Remove
arrays, or add machines." docs/operate/growing.md, "Tarn then balances the cluster by itself".
What happens: three nodes have disks of three sizes. A program saves large blocks until it is refused, and then small ones
until it is refused. Now the smallest disk lacks some large blocks, and the middle one lacks some small ones. The operator
adds three empty nodes. The groups begin to split, and never finish. The new nodes stay empty, and every write still fails.
Expected: replicas move to the new nodes and writes succeed, as they do if the small writes are left out.
How often: 3 of 3 runs.
Cause (read): `Division::check_child` in store/blocks/split_requests.cpp ends a split only when two voters of each child hold
ALL its blobs, although each blob is on two. Two full voters can't fetch what they lack. Until the split ends,
`Steward::plan_split` forbids all balancing, and `Planner::evacuate` skips the group, so nothing can make room for them.
"""

# Open bug: expected to fail.

from _filling import add_nodes, filled
from _nodes import client, status, until
from rig import undecided, verdict


def grows(small_writes: bool) -> tuple[bool, str]:
    cluster, _ = filled(small_writes)
    add_nodes(cluster, 3, 4, 5)

    def is_shared_out() -> bool:
        now = status(cluster)
        return not now["groups_moving"] and all(node.get("bytes_held") for node in now["nodes"])

    until(is_shared_out, 45, 0.5)
    said = client(cluster, "tarn.open('small')[...] = values(1).reshape(-1, 256)\nprint('saved')")
    now = status(cluster)
    print(cluster.tarn("status").stdout)
    held = [node.get("bytes_held", 0) >> 20 for node in now["nodes"]]
    return (
        said == "saved",
        f"the six nodes hold {held} MiB, and {now['groups_splitting']} groups are splitting. A write of 1 MiB: {said}",
    )


right, saw = grows(small_writes=False)
if not right:
    undecided(f"the control failed: {saw}")
verdict(*grows(small_writes=True))
