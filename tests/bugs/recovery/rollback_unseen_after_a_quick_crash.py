"""A node that returns with a saved write proves a rollback, even if it died just after that write."""

import time

from _nodes import applied, client, kill, prepare, roll_back, settle, start, until, vouch
from rig import Cluster, must, undecided, verdict

WRITER = "import sys, tarn; a = tarn.open('a'); print(flush=True); input(); a[0, 0] = 2; print(flush=True); input()"


def trial(delay: float, snapshot: str) -> str:
    cluster = Cluster(3)
    prepare(cluster, "tarn.create('a', (48, 64), 'int64', block=(1, 64))[...] = 1")
    settle(cluster)
    time.sleep(1)
    for node in (1, 2):
        cluster.signal(node, 19)
    must("cp", "-a", cluster.dir, snapshot)
    for node in (1, 2):
        cluster.signal(node, 18)
    writer = cluster.start("/usr/bin/python3", "-c", WRITER)
    writer.stdout.readline()
    time.sleep(1)
    before = applied(cluster)
    print(file=writer.stdin, flush=True)
    writer.stdout.readline()

    # The replicas are also level while none has recorded the write.
    def has_recorded_it() -> bool:
        now = applied(cluster)
        return now != before and all(of[0] == max(of.values()) for of in now.values())

    if not until(has_recorded_it, 5, 0):
        undecided("node 0 did not apply the write")
    time.sleep(delay)
    kill(cluster, 0, 1, 2)
    roll_back(cluster, snapshot, 1, 2)
    start(cluster, 1, 2)
    vouch(cluster)
    start(cluster, 0)
    time.sleep(4)
    found = client(cluster, "print(tarn.open('a')[0, 0])", env={"TARN_WAIT": "5"})
    cluster.down()
    return found


if "in doubt" not in (control := trial(2, "control")):
    undecided(f"the control: {control}")
lost = any(trial(0, f"snapshot-{k}") == "1" for k in range(3))
verdict(
    not lost,
    f"node 0 had applied a saved 2; with it back, the element reads 1 with no doubt: {lost}",
)
