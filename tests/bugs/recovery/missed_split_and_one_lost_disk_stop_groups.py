"""Groups outlast the loss of one disk, even if another of their nodes was down when they split."""

import os
import time

from _nodes import (
    client,
    kill,
    lose_disk,
    prepare,
    replicas,
    set_repair_after,
    start,
    status,
    until,
    vouch,
)
from _racks import syncs_of_a_hard_disk
from rig import TARN, Cluster, must, undecided, verdict

PARENTS = range(6)
SLOW = syncs_of_a_hard_disk()  # So that a rebuild takes some seconds.


def resumes(misses_split: bool) -> tuple[bool, str]:
    cluster = Cluster(3)
    prepare(cluster, "tarn.create('rain', (8 << 17,), 'int64', block=(512,))[...] = values(8)")
    os.environ |= SLOW
    set_repair_after(cluster, 2)
    must(TARN, "add", "--dir", cluster.dir)
    del os.environ["LD_PRELOAD"]
    logs = list(cluster.dir.glob("node-*/node.log"))
    sign = "splitting each" if misses_split else "moving group"
    if not until(lambda: any(sign in log.read_text() for log in logs), 30, 0.0005):
        undecided("no split began")
    kill(cluster, 1)

    def are_parents_gone() -> bool:
        now = replicas(cluster)
        return bool(now) and all(1 not in now[group] for group in PARENTS)

    until(are_parents_gone, 15)
    time.sleep(0.5)
    lose_disk(cluster, 2)
    start(cluster, 1, 2)
    vouch(cluster)  # For groups that had yet to leave node 1. No loss is accepted.
    seen = {}  # A second look could catch a group between two leaders.
    until(lambda: seen.update(status(cluster)) or seen["serving"], 30)
    stopped = [group["id"] for group in seen["groups"] if group["leader"] is None]
    print(cluster.tarn("status").stdout, cluster.tarn("recover", "--yes").stderr)
    said = client(cluster, "print(check('rain', 8))", env={"TARN_WAIT": "5" if stopped else "30"})
    cluster.down()
    return (
        not stopped and said == "whole",
        f"with every node running, groups {stopped} have no leader after 30 s. A read: {said}",
    )


right, saw = resumes(misses_split=False)
if not right:
    undecided(f"the control failed: {saw}")
verdict(*resumes(misses_split=True))
