"""After a restore, `tarn add` does not bring back the nodes that were added after the backup."""

import shutil
import time

from _nodes import client, is_healthy, kill, prepare, put_back, start, status, until
from rig import TARN, Cluster, must, verdict

cluster = Cluster(3)
prepare(cluster, "tarn.create('a', (64, 1024), 'int64', block=(1, 1024))[...] = 1")
cluster.down()
must("cp", "-a", cluster.dir, "backup")
cluster.up()
for _ in range(3):
    must(TARN, "add", env=cluster.env)
until(
    lambda: is_healthy(cluster)
    and all(n.get("replicas", 0) >= 3 for n in status(cluster)["nodes"]),
    60,
)
for _ in range(3):
    cluster.down()
    cluster.up()
prepare(cluster, "a = tarn.open('a')\nfor k in range(20): a[:, :100] = np.arange(100) + 1000 + k")
kill(cluster, 0, 1, 2)  # The added nodes have no backup, and go on running.
put_back(cluster, "backup", 0, 1, 2)
if "tarn restore --adopt" not in (up := cluster.tarn("up", "--dir", cluster.dir)).stderr:
    verdict(False, f"with copies beside later stores, `tarn up` gave {up}")
if "stop nodes 3-5" not in (early := cluster.tarn("restore", "--adopt")).stderr:
    verdict(False, f"beside running nodes, `tarn restore` gave {early}")
cluster.down()
must(TARN, "restore", "--adopt", env=cluster.env)
cluster.up()
prepare(cluster, "tarn.open('a')[:, 0] = 3")
users = cluster.dir / "users.toml"  # A user's copy of the file.
shutil.copy(cluster.dir / "cluster.toml", users)
print(cluster.tarn("add"))


def look(when):
    for env in ({}, {"TARN_CLUSTER": str(users)}):
        found = client(cluster, "print(np.unique(tarn.open('a')[:, :2]))", env=env, limit=45)
        if found != "[1 3]":
            print(cluster.tarn("status").stdout)
            verdict(
                False,
                f"threes were saved beside ones. {when}, {'a user' if env else 'the operator'} read: {found}",
            )


for second in range(5):
    time.sleep(1)
    look(f"{second} s after `tarn add`")
for node in range(3):
    kill(cluster, node)
    look(f"With node {node} down")
    start(cluster, node)
    until(lambda: status(cluster)["nodes"][node]["state"] == "up", 10)
    look(f"After node {node} restarted")
verdict(True, "the threes stayed")
