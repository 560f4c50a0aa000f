"""Copies are adopted, and one group's are all a day older. No array mixes the days, though no group has just two older copies."""

from _nodes import client, is_healthy, on_machines, prepare, put_back, replicas, settle, until
from rig import must, undecided, verdict

OLD = {0, 3, 5}
cluster = on_machines("aabbcde")
cluster.up()


def is_set_apart() -> bool:
    shared = {len(nodes & OLD) for nodes in replicas(cluster).values()}
    return is_healthy(cluster) and 3 in shared and 2 not in shared


if not until(is_set_apart, 60):
    undecided(f"no group lies alone on {OLD}: {replicas(cluster)}")
for day, write in (
    ("monday", "tarn.create('a', (420, 64), 'int64', block=(1, 64))[...] = 1"),
    ("tuesday", "tarn.open('a')[...] = 2"),
):
    cluster.up()
    prepare(cluster, write)
    settle(cluster)
    cluster.down()
    must("cp", "-a", cluster.dir, day)


def adopted(*old: int) -> str:
    put_back(cluster, "tuesday", *range(7))
    put_back(cluster, "monday", *old)
    must("sh", "-c", 'cp -a tuesday/cluster.toml tuesday/*.key "$0"', cluster.dir)
    cluster.up()
    found = client(cluster, "print(np.unique(tarn.open('a')[...]))")
    cluster.down()
    return found


one, whole_group = adopted(3), adopted(*OLD)
verdict(
    one == "[2]" and "in doubt" in whole_group,
    f"with one older copy the array holds {one}, and with a whole group's {whole_group}",
)
