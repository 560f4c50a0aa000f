"""A catalog that goes back finds the groups that lie only on nodes added since, also if every node has restarted."""

from _nodes import (
    accept_arrays,
    client,
    kill,
    lose_disk,
    prepare,
    replicas,
    settle,
    start,
    status,
    until,
)
from rig import TARN, Cluster, must, verdict

cluster = Cluster(6)
prepare(cluster, "save('a', 48)")
settle(cluster)
cluster.down()
must("cp", "-a", cluster.dir / "node-2", "behind")
cluster.up()
for founder in (3, 4, 5):
    must(TARN, "add", "--replace", founder, env=cluster.env)
settle(cluster)
members = [node["id"] for node in status(cluster)["nodes"]]
holders = replicas(cluster)["catalog"]
kill(cluster, *(node for node in members if node not in holders | {2}))
lose_disk(cluster, *holders | {2})
must("cp", "-a", "behind", cluster.dir / "node-2")
start(cluster, *members)
until(lambda: cluster.tarn("recover", "--yes", "--accept-loss").returncode == 0, 40, 1)
accept_arrays(cluster)
now = [node["id"] for node in status(cluster)["nodes"]]
got = client(cluster, "print(check('a', 48))")
verdict(got == "whole" and now == members, f"members were {members} and are {now}; {got}")
