"""Two of three nodes go back to snapshots of their disks, and a saved write reads as its old value, with no error.

Promise: the brief, "A read returns the latest saved write, never an older value". docs/operate/restoring.md, "What a
node can't see", excuses it. docs/known-issues.md doesn't list it.
What happens: nodes 1 and 2 are rolled back in place. Node 0 keeps its true disk, but is down. The cluster waits, and
the operator runs `tarn recover --yes`, without --accept-loss. No array is put in doubt, and reads give the old values,
also once node 0 is back with the true ones.
Expected: the saved values, or an error, at the latest when node 0 has returned.
How often: 3 of 3 runs.
Cause (read in the manual): a store has no sign of a rollback in place, so both count as intact.
"""

# Open bug: expected to fail.

import time

from _nodes import client, prepare, roll_back, settle, start, status, until
from rig import TARN, Cluster, must, run, undecided, verdict


def trial(*rolled_back: int) -> str:
    cluster = Cluster(3)
    prepare(cluster, "tarn.create('a', (48, 64), 'int64', block=(1, 64))[...] = 1")
    settle(cluster)
    cluster.down()
    snapshot = f"snapshot-{len(rolled_back)}"
    must("cp", "-a", cluster.dir, snapshot)
    cluster.up()
    prepare(cluster, "tarn.open('a')[...] = 2")
    settle(cluster)
    cluster.down()
    roll_back(cluster, snapshot, *rolled_back)
    start(cluster, 1, 2)
    until(lambda: cluster.tarn("recover", "--yes") and status(cluster)["serving"], 20, 1)
    run(TARN, "up", "--dir", cluster.dir, limit=20)
    time.sleep(3)
    found = client(cluster, "print(np.unique(tarn.open('a')[...]))", limit=40)
    print(rolled_back, found, cluster.tarn("status").stdout)
    cluster.down()
    return found


if (control := trial()) != "[2]":
    undecided(f"with no rollback: {control}")
found = trial(1, 2)
if "no end" in found:
    undecided(found)
verdict(
    found == "[2]" or found.startswith("failed"),
    f"2 was saved on all three nodes, and with the true disk back the array holds {found}",
)
