"""After the founders' disks are rolled back in place and not adopted, nodes that were added since undo no later write.

Cause: a group that had moved to the added nodes had two majorities, and one replica's reports let both resume.
"""

from _nodes import accept_arrays, client, is_healthy, kill, prepare, roll_back, start, status, until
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
# The added nodes prove that saved writes are lost. That must be shown, and only once.
if not until(
    lambda: "before nodes 3-4 joined" in cluster.tarn("status").stdout
    and status(cluster)["arrays_in_doubt"],
    30,
):
    verdict(False, f"the rollback is not shown: {cluster.tarn('status').stdout}")
accept_arrays(cluster)
if said := client(cluster, "a = tarn.open('a'); assert (a[...] == 1).all(); a[...] = 3", limit=30):
    verdict(False, f"the first use {said}")
for node in range(3):
    kill(cluster, node)
    start(cluster, node)
    until(lambda: status(cluster)["nodes"][node]["state"] == "up", 10)
    found = client(cluster, "print(np.unique(tarn.open('a')[...]))", limit=30)
    if found != "[3]":
        print(cluster.tarn("status").stdout)
        verdict(False, f"3 was saved throughout, and after node {node}'s restart: {found}")
verdict(True, "the later write stays")
