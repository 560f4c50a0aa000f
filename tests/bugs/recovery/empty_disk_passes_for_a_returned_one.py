"""After a child has lost all three disks, a founder that replays its split on an empty folder comes up."""

import time

from _nodes import lose_disk, prepare, replicas, settle, status, until
from rig import TARN, Cluster, must, undecided, verdict


def has_grown() -> bool:
    now = status(cluster)
    return now.get("groups_retired") and not now["groups_splitting"] and not now["groups_moving"]


def choices() -> list[tuple[int, set[int]]]:
    """Groups 0 to 5 have split in two. Gives each founder that holds a parent and not its child, with the child's nodes."""
    held = replicas(cluster)
    return [
        (node, held[child])
        for child in range(6, 18)
        for node in held[(child - 6) // 2] - held[child] - {3}
    ]


cluster = Cluster(3)
prepare(cluster, "tarn.create('a', (48, 8192), 'int64', block=(1, 8192))[...] = 1")
must(TARN, "add", env=cluster.env)
if not until(lambda: has_grown() and choices(), 90):
    undecided("no child has left its parent")
time.sleep(2)
settle(cluster)
founder, lost = choices()[0]
lose_disk(cluster, *lost)
cluster.tarn("up", "--dir", cluster.dir, "--only", *lost)
print(cluster.tarn("recover", "--yes", "--accept-loss"))
must(TARN, "accept", "--all", env=cluster.env)
prepare(cluster, "tarn.open('a')[...] = 2")
settle(cluster)

states = []
for _ in range(2):  # The second time follows the advice of `tarn status`.
    lose_disk(cluster, founder)
    cluster.tarn("up", "--dir", cluster.dir, "--only", founder)
    time.sleep(2)
    until(lambda: status(cluster)["nodes"][founder]["state"] == "up", 60)
    states.append(status(cluster)["nodes"][founder]["state"])
print(said := cluster.tarn("status").stdout)
cluster.down()
again = cluster.tarn("up", "--dir", cluster.dir)
verdict(
    states == ["up", "up"] and "left only on" not in said and again.returncode == 0,
    f"on empty folders node {founder} is {states}. Said to hold saved writes: {'left only on' in said}. "
    f"A later `tarn up` exits {again.returncode}",
)
