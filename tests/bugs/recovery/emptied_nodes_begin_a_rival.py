"""Two emptied founders replay a split while their loss is accepted. No group resumes on its first voters, from its first state."""

from _nodes import client, lose_disk, prepare, replicas, settle, status, until
from rig import TARN, Cluster, must, undecided, verdict


def has_grown() -> bool:
    now = status(cluster)
    return now.get("groups_retired") and not now["groups_splitting"] and not now["groups_moving"]


cluster = Cluster(3)
prepare(cluster, "tarn.create('a', (48, 8192), 'int64', block=(1, 8192))[...] = 1")
for _ in range(6):
    must(TARN, "add", env=cluster.env)
if not until(has_grown, 90):
    undecided("the groups did not split")
settle(cluster)
prepare(cluster, "tarn.open('a')[...] = 2")
settle(cluster)
print(replicas(cluster))
lose_disk(cluster, 0, 1)
cluster.tarn("up", "--dir", cluster.dir, "--only", 0, 1)
print(done := cluster.tarn("recover", "--yes", "--accept-loss"))
cluster.tarn("accept", "--all")
found = client(cluster, "print(np.unique(tarn.open('a')[...]))")
verdict(
    done.returncode == 0 and found == "[2]",
    f"a third disk had every 2. Recovery exited with {done.returncode}, and left {found}",
)
