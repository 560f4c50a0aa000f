"""A new cluster never starts if one node is restarted before the others have come up for the first time.

Promise: "Killing, pausing, cutting off or restarting a node may cost time, never a right answer" (docs/guarantees.md). For a node,
"killing it is just as safe" (docs/operate/commands.md).
What happens: hosts are set up one at a time. Node 0 is started, and restarted, as to change an option. Nodes 1 and 2 are then started.
Every group stays `recovering` for good: `tarn up` fails after 30 s, and `tarn recover --yes` says that nothing can be recovered. Only
`--accept-loss`, or emptying node 0, helps.
Expected: the cluster serves, as it does without that restart (the control).
How often: every time.
Cause: a new replica saves its first checkpoint as not whole (Raft::begin_write), so replay (store/replication/stored.cpp) makes it
kDamaged, and Survey::best_of_all_suffices founds a group only if all three are kNew.
"""

# Open bug: expected to fail.

import shutil

from _nodes import kill, start, status
from rig import Cluster, must, undecided, verdict


def set_up(restarts: bool) -> tuple[bool, str]:
    cluster = Cluster(3)
    cluster.down()
    for node in range(3):
        shutil.rmtree(cluster.dir / f"node-{node}")
    start(cluster, 0)
    must("sleep", 1)
    if restarts:
        kill(cluster, 0)
    up = cluster.tarn("up", "--dir", cluster.dir)
    serves = status(cluster)["serving"]
    cluster.down()
    return serves, up.stderr or "the cluster serves"


if not (control := set_up(False))[0]:
    undecided(f"with no restart: {control[1]}")
verdict(*set_up(True))
