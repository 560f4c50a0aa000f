"""`tarn recover --accept-loss` keeps the blocks on a disk that missed a split."""

import os
import time

from _nodes import accept_arrays, client, kill, lose_disk, prepare, settle, start, status, until
from _racks import syncs_of_a_hard_disk
from rig import TARN, Cluster, must, undecided, verdict

os.environ |= syncs_of_a_hard_disk()  # This only makes the moment easier to meet.


def recovered(misses_split: bool) -> tuple[bool, str]:
    cluster = Cluster(3)
    prepare(cluster, "save('rain', 8)")
    settle(cluster)
    must(TARN, "add", "--dir", cluster.dir)
    logs = list(cluster.dir.glob("node-*/node.log"))
    sign = "splitting each" if misses_split else "moving group"
    if not until(lambda: any(sign in log.read_text() for log in logs), 30, 0.0005):
        undecided("no split began")
    kill(cluster, 1)
    until(
        lambda: status(cluster).get("groups_retired") == 6
        and not status(cluster).get("groups_splitting"),
        15,
    )
    time.sleep(1)
    lose_disk(cluster, 0, 2)
    start(cluster, 0, 1, 2)
    time.sleep(2)
    held = status(cluster)["nodes"][1]["bytes_held"] / 2**20
    recover = cluster.tarn("recover", "--yes", "--accept-loss")
    print(recover.stdout, recover.stderr)
    time.sleep(6)
    accept_arrays(cluster)
    said = client(cluster, "print(check('rain', 8))")
    cluster.down()
    return (
        said == "whole",
        f"node 1 came back with {held:.1f} MiB of blocks, and recover exited {recover.returncode}. The array is {said}",
    )


right, saw = recovered(misses_split=False)
if not right:
    undecided(f"the control failed: {saw}")
verdict(*recovered(misses_split=True))
