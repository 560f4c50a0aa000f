"""Nodes that have replaced two founders give no stale read and take no write, once the founders are rolled back and have saved more.

They are out of touch with the founders, so to them it looks as if one node of three were down.
"""

# Open bug: expected to fail.

import shutil
import signal

from _nodes import client, kill, prepare, roll_back, settle, start, status, until
from rig import TARN, Cluster, must, undecided, verdict

cluster = Cluster(3)
prepare(cluster, "tarn.create('a', (48, 1024), 'int64', block=(1, 1024))[...] = 1")
cluster.down()
must("cp", "-a", cluster.dir, "snapshot")
cluster.up()
for node in 0, 1:
    must(TARN, "add", "--replace", node, env=cluster.env)
if not until(lambda: [n["id"] for n in status(cluster)["nodes"]] == [2, 3, 4], 60):
    undecided("the founders did not leave")
prepare(cluster, "tarn.open('a')[...] = 2")
settle(cluster)
for node in 3, 4:
    cluster.signal(node, signal.SIGSTOP)
kill(cluster, 2)
roll_back(cluster, "snapshot", 0, 1, 2)
file = cluster.dir / "cluster.toml"
later = file.read_text()
shutil.copy("snapshot/cluster.toml", file)
start(cluster, 0, 1, 2)
prepare(cluster, "tarn.open('a')[...] = 3")
kill(cluster, 0, 1, 2)
file.write_text(later)
for node in 3, 4:
    cluster.signal(node, signal.SIGCONT)
found = client(cluster, "a = tarn.open('a'); old = a[0, 0]; a[...] = 4; print(old)", limit=20)
verdict(found != "2", f"3 was saved on the founders. The others read, and then wrote over: {found}")
