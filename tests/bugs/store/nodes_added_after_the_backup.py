"""After a restore from before `tarn add`, the added nodes undo no write that is saved later, though `tarn up` starts them."""

from _nodes import client, is_healthy, kill, prepare, put_back, start, status, until
from rig import TARN, Cluster, must, verdict

cluster = Cluster(3)
prepare(cluster, "tarn.create('a', (64, 1024), 'int64', block=(1, 1024))[...] = 1")
cluster.down()
must("cp", "-a", cluster.dir, "backup")
cluster.up()
for _ in range(2):
    must(TARN, "add", env=cluster.env)
until(
    lambda: is_healthy(cluster)
    and all(n.get("replicas", 0) >= 3 for n in status(cluster)["nodes"]),
    60,
)
prepare(cluster, "a = tarn.open('a')\nfor k in range(20): a[:, :100] = np.arange(100) + 1000 + k")
cluster.down()
put_back(cluster, "backup", 0, 1, 2)
if "tarn restore --adopt" not in (up := cluster.tarn("up", "--dir", cluster.dir)).stderr:
    verdict(False, f"with copies beside later stores, `tarn up` gave {up}")
must(TARN, "restore", "--adopt", env=cluster.env)
cluster.up()
prepare(cluster, "tarn.open('a')[:, 0] = 3")
for node in range(3):
    kill(cluster, node)
    client(cluster, "tarn.open('a')[:, 1]")
    start(cluster, node)
    until(lambda: status(cluster)["nodes"][node]["state"] == "up", 10)
    if (found := client(cluster, "print(np.unique(tarn.open('a')[:, :2]))")) != "[1 3]":
        verdict(False, f"threes were saved beside ones. After node {node} restarted: {found}")
verdict(True, "the threes stayed")
