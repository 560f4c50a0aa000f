"""`tarn recover --accept-loss` begins a lost catalog again with the present members, also once the founders are replaced.

FOUNDERS=1 replaces no node.
"""

import os
import time

from _nodes import client, lose_disk, replicas, start, status
from rig import TARN, Cluster, must, verdict

cluster = Cluster(4)
for founder in range(0 if os.environ.get("FOUNDERS") else 4):
    must(TARN, "add", "--replace", founder, env=cluster.env)
members = [node["id"] for node in status(cluster)["nodes"]]
lose_disk(cluster, *replicas(cluster)["catalog"])
start(cluster, *members)
time.sleep(2)
done = cluster.tarn("recover", "--yes", "--accept-loss")
time.sleep(3)
now = [node["id"] for node in status(cluster)["nodes"]]
got = client(cluster, "save('b', 1); print(check('b', 1))")
verdict(
    got == "whole" and now == members,
    f"recover exited {done.returncode} {done.stderr}; members were {members} and are {now}; a new array: {got}",
)
