"""`tarn recover --accept-loss` deletes an undeleted array's old blocks from the disk that is left, and they read as zeros.

Promise: docs/operate/failures.md, "If two of a group's three disks are lost, the group can resume from the third, which may
lack the last saved writes."
What happens: an array is saved on all its replicas, and never written again. While node 5 of six is down, the array is removed
by mistake and undeleted. Then nodes 3 and 4 lose their disks. Node 5 returns with all its blocks, and the operator follows
the manual. The command deletes those blocks, and the accepted array has zeros in their place.
Expected: the array's values, as without the removal and the undelete.
How often: 3 of 3 runs.
Cause (read): an undeleted array has its heir's ID, and the catalog forgets whose heir that was once every group has heard.
The group that goes back holds the blocks under the old ID, so `Directory::take_stock` in store/catalog/amendments.cpp drops
them with no heir.
"""

# Open bug: expected to fail.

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
