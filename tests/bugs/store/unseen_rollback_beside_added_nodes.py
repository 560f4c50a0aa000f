"""After the founders' disks are rolled back in place and not adopted, nodes that were added since undo no later write.

Cause: a group that had moved to the added nodes had two majorities, and one replica's reports let both resume.
That is fixed. But a retired group may now outlast the rollback on the added nodes, and its children are then led by nodes that no program calls.
"""

# Open bug: expected to fail.

from _nodes import client, is_healthy, kill, prepare, roll_back, start, status, until
from rig import TARN, Cluster, must, verdict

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
if not until(lambda: status(cluster)["serving"], 30):
    verdict(False, f"some groups don't serve: {cluster.tarn('status').stdout}")
doubts_left = 5  # Each node can prove the rollback once.


def once_accepted(code: str) -> str:
    """The proof of a rollback puts the array in doubt. No other failure is excused."""
    global doubts_left
    while "is in doubt" in (said := client(cluster, code, limit=30)) and doubts_left:
        doubts_left -= 1
        cluster.tarn("accept", "--all")
    return said


if said := once_accepted("tarn.open('a')[...] = 3"):
    verdict(False, f"the write {said}")
for node in range(3):
    kill(cluster, node)
    start(cluster, node)
    until(lambda: status(cluster)["nodes"][node]["state"] == "up", 10)
    found = once_accepted("print(np.unique(tarn.open('a')[...]))")
    if found != "[3]":
        print(cluster.tarn("status").stdout)
        verdict(False, f"3 was saved throughout, and after node {node}'s restart: {found}")
verdict(True, "the later write stays")
