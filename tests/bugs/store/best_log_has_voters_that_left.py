"""`tarn recover --accept-loss` resumes a group whose only log is an old one, with voters that have since left the cluster."""

from _nodes import client, lose_disk, prepare, replicas, settle, start, status
from rig import TARN, Cluster, must, verdict

cluster = Cluster(5)
prepare(cluster, "tarn.create('kept', (8,))\ntarn.create('later', (8,))")
settle(cluster)
cluster.down()
must("cp", "-a", cluster.dir / "node-0", "behind")
cluster.up()
for founder in (1, 2):
    must(TARN, "add", "--replace", founder, env=cluster.env)
settle(cluster)
members = [node["id"] for node in status(cluster)["nodes"]]
lose_disk(cluster, *replicas(cluster)["catalog"] | {0})
must("cp", "-a", "behind", cluster.dir / "node-0")
start(cluster, *members)
done = cluster.tarn("recover", "--yes", "--accept-loss")
got = client(cluster, "save('b', 1); print(tarn.names()[1], check('b', 1))")
verdict(got == "kept whole", f"recover exited {done.returncode} {done.stderr}; then {got}")
