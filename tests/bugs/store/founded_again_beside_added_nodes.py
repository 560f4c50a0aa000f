"""The first nodes of a grown cluster found it again on empty folders, and serve side by side with the nodes that were added.

Promise: nodes on empty folders "count as having lost their disks", and a new cluster "is never mixed with the real one". Older copies
of cluster.toml "work for as long as one of the nodes that they list is a member" (docs/operate/commands.md).
What happens: nodes 0 to 2 still have the file from before `tarn add`, as on real machines, and restart on empty folders. Nodes 3 and 4
run throughout. `tarn status` calls all five `up` and every group served, and the array is gone.
Cause: Founding (store/server/founding.cpp) asks only the nodes in its own file for pledges. A node that serves never greets a witness
again once it has told it, and only Raft's messages name their founding.
"""

# Open bug: expected to fail.

import shutil

from _nodes import kill, prepare, settle, status, until
from rig import SCRATCH, TARN, Cluster, must, verdict

cluster = Cluster(3)
prepare(cluster, "save('a', 2)")
first_file = shutil.copy(cluster.dir / "cluster.toml", cluster.dir / "first.toml")
for _ in range(2):
    must(TARN, "add", "--dir", cluster.dir)
settle(cluster)
kill(cluster, 0, 1, 2)
for node in range(3):
    folder = SCRATCH / f"empty-{node}"
    cluster.start(
        TARN, "node", "--cluster", first_file, "--id", node, "--dir", folder, "--one-user"
    )


def looks_well() -> bool:
    now = status(cluster)
    return now["serving"] and [node["state"] for node in now["nodes"]] == ["up"] * 5


mixed = until(looks_well, 6) and not until(lambda: not looks_well(), 8, 0.5)
verdict(not mixed, f"the nodes are {[node['state'] for node in status(cluster)['nodes']]}")
