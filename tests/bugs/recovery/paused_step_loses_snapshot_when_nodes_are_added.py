"""A step that only reads loses its snapshot after seconds, not 10 minutes, if nodes are added while its program is suspended.

Promise: docs/reference/steps.md, a suspended step "loses its snapshot after 10 minutes, or after 3 seconds if nodes restart or
disks fill up meanwhile". docs/guarantees.md, "Nodes can be added, removed, replaced and restarted in turn with no error to any
program".
What happens: the step reads one element, and its program is suspended for about 15 s. Meanwhile the cluster grows from three
nodes to six, and another program overwrites the array. No node restarts, and no disk is full. The step's next read throws "it
lost its snapshot".
Expected: it reads the old values, as it does after such a pause with no new nodes (the control), or with new nodes and no pause.
How often: always (3 of 3).
Cause (read): only the program tells nodes of its snapshot (Leases::renew in store/client/leases.cpp), and a move doesn't carry
the leases along (store/blocks/leases.hpp). So Replica::leased (store/blocks/replica.cpp) finds none on a new node, which drops
the old versions after their grace of 2 s. The nodes that know the lease have dropped the groups that moved away entirely.
"""

# Open bug: expected to fail.

import time

from _nodes import free_ports, is_healthy, replicas, until
from _paused_step import OLD, read_across
from rig import SCRATCH, TARN, Cluster, must, undecided, verdict

NEW = {3, 4, 5}


def grow(cluster: Cluster) -> None:
    ports = free_ports()
    for _ in NEW:
        must(TARN, "add", "--host", "127.0.0.1", "--port", next(ports), env=cluster.env)
    for node in NEW:
        cluster.start(
            TARN,
            "node",
            "--id",
            node,
            "--dir",
            SCRATCH / str(node),
            "--log",
            SCRATCH / f"{node}.log",
        )
    if not until(lambda: NEW in replicas(cluster).values() and is_healthy(cluster), 60):
        undecided("no group moved wholly to the new nodes")


control, _ = read_across(lambda cluster: time.sleep(6))
if control != OLD:
    undecided(f"with no new nodes: {control}")
said, pause = read_across(grow)
verdict(said == OLD, f"after a pause of {pause:.0f} s, the step got: {said}")
