"""A dead machine of a cluster that is 88% full is replaced by one with the same disk, and every group gets its third replica back."""

from _nodes import client, free_ports, kill, prepare, replicas, settle, status, until
from rig import TARN, Cluster, must, verdict

cluster = Cluster(3, "--threads", 1, "--memory", "256M", "--disk", "100M")
prepare(cluster, "save('a', 45); save('b', 45, 2)")
settle(cluster)
kill(cluster, 0)
port, folder = next(free_ports()), cluster.dir / "node-3"
must(TARN, "add", "--host", "127.0.0.1", "--port", port, "--replace", 0, env=cluster.env)
cluster.start(TARN, "node", "--id", 3, "--dir", folder, "--disk", "100M", "--log", f"{folder}.log")
until(lambda: [n["id"] for n in status(cluster)["nodes"]] == [1, 2, 3], 60, 0.5)
print(cluster.tarn("status").stdout)
short = [group for group, nodes in replicas(cluster).items() if 0 in nodes]
write = client(cluster, "save('c', 2); print('saved')")
verdict(not short, f"groups {short} are left on two replicas. A write: {write}")
