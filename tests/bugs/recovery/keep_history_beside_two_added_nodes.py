"""If added nodes still serve what was written since a rollback, `tarn recover` refuses. Its advice then keeps the returned node's history."""

import re

from _nodes import (
    client,
    lose_disk,
    prepare,
    replicas,
    roll_back,
    settle,
    start,
    status,
    until,
    vouch,
)
from rig import TARN, Cluster, must, undecided, verdict

WRITE = "tarn.open('a')[...] = values(3, {}).reshape(48, -1)"
READ = """
rows = tarn.open('a')[...]
print({n: int((rows == values(3, n).reshape(48, -1)).all(1).sum()) for n in (1, 2, 3)}, check('only', 2, 5))
"""
cluster = Cluster(3)
prepare(cluster, "tarn.create('a', (48, 8192), 'int64', block=(1, 8192));" + WRITE.format(1))
settle(cluster)
cluster.down()
must("cp", "-a", cluster.dir, "snapshot")
cluster.up()
prepare(cluster, WRITE.format(2) + "; save('only', 2, 5)")
settle(cluster)
cluster.down()
roll_back(cluster, "snapshot", 1, 2)
start(cluster, 1, 2)
vouch(cluster)
prepare(cluster, WRITE.format(3))
for _ in range(2):
    must(TARN, "add", env=cluster.env)  # As node 0 is missing. The groups split once it is back.
start(cluster, 0)
if not until(lambda: "left only on node 0" in cluster.tarn("status").stdout, 20):
    undecided("the rollback was not noticed")
if not until(
    lambda: (now := status(cluster)).get("groups_retired") and not now["groups_splitting"], 90
):
    undecided("the groups did not split")
if not until(lambda: any({3, 4} <= nodes for nodes in replicas(cluster).values()), 60):
    undecided("no group moved to both added nodes")
until(lambda: not status(cluster)["groups_moving"], 5)
lose_disk(cluster, 1, 2)
start(cluster, 1, 2)
print(refused := cluster.tarn("recover", "--yes", "--accept-loss"))
advice = re.search(r"nothing changed.* stop nodes (\d)-(\d) together", refused.stderr)
if not advice:
    verdict(False, f"it names no nodes to empty together: {refused.stdout} {refused.stderr}")
named = range(int(advice[1]), int(advice[2]) + 1)
lose_disk(cluster, *named)
start(cluster, *named)
print(cluster.tarn("recover", "--yes", "--accept-loss"))


def read() -> str:
    cluster.tarn("accept", "--all")
    return client(cluster, READ)


until(lambda: "is in doubt" not in read(), 30)
found = read()
verdict(
    found == "{1: 0, 2: 48, 3: 0} whole",
    f"node 0 had version 2. Rows by version, and the array that only it had: {found}",
)
