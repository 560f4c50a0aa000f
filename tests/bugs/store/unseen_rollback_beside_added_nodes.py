"""After the founders' disks are rolled back in place and not adopted, nodes that were added since undo no later write.

Cause: a group that had moved to the added nodes had two majorities, and one replica's reports let both resume.
No write is undone now, but in some runs a group is left with no leader.
"""

# Open bug: expected to fail.

from _nodes import client, is_healthy, kill, prepare, roll_back, start, status, until
from rig import TARN, Cluster, must, undecided, verdict

cluster = Cluster(3)
prepare(cluster, "tarn.create('a', (48, 1024), 'int64', block=(1, 1024))[...] = 1")
cluster.down()
must("cp", "-a", cluster.dir, "backup")
cluster.up()
for _ in range(2):
    must(TARN, "add", env=cluster.env)
until(
    lambda: is_healthy(cluster)
    and all(n.get("replicas", 0) >= 3 for n in status(cluster)["nodes"]),
    60,
)
prepare(cluster, "for _ in range(4): tarn.open('a')[...] = 2")
cluster.down()
roll_back(cluster, "backup", 0, 1, 2)
start(cluster, *range(5))
until(lambda: status(cluster)["serving"], 30)


def once_accepted(code: str) -> str:
    """The added nodes prove the rollback, and those that hold its other history take no part."""
    for _ in range(10):
        cluster.tarn("recover", "--yes")
        cluster.tarn("accept", "--all")
        if not (said := client(cluster, code, env={"TARN_WAIT": "3"})).startswith("failed"):
            break
    return said


if said := once_accepted("tarn.open('a')[...] = 3"):
    undecided(said)
for node in range(3):
    kill(cluster, node)
    start(cluster, node)
    until(lambda: status(cluster)["nodes"][node]["state"] == "up", 10)
    found = once_accepted("print(np.unique(tarn.open('a')[...]))")
    if found != "[3]":
        verdict(False, f"3 was saved throughout, and after node {node}'s restart: {found}")
verdict(True, "the later write stays")
