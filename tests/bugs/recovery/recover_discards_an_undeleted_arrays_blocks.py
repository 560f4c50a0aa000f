"""`tarn recover --accept-loss` keeps the blocks on a disk that missed their array's removal and undelete."""

import time

from _nodes import accept_arrays, client, kill, lose_disk, prepare, settle, start
from rig import Cluster, undecided, verdict


def recovered(undeletes: bool) -> tuple[bool, str]:
    cluster = Cluster(6)
    prepare(cluster, "save('rain', 12)")
    settle(cluster)
    time.sleep(1)
    kill(cluster, 5)
    if undeletes:
        prepare(cluster, "tarn.remove('rain')\ntarn.undelete('rain')")
    lose_disk(cluster, 3, 4)
    start(cluster, 3, 4, 5)
    time.sleep(2)
    recover = cluster.tarn("recover", "--yes", "--accept-loss")
    print(recover.stdout, recover.stderr)
    accept_arrays(cluster)
    said = client(cluster, "print(check('rain', 12))")
    cluster.down()
    return said == "whole", f"recover exited {recover.returncode}. The array is {said}"


right, saw = recovered(undeletes=False)
if not right:
    undecided(f"the control failed: {saw}")
verdict(*recovered(undeletes=True))
