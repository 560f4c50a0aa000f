"""One `tarn add` takes several hosts, so a cluster can leave the machine on which it began."""

import atexit
import json
import random
import subprocess

import rig

cluster = rig.Cluster()
cluster.python("import tarn; tarn.create('a', (2000, 2000))[...] = 1").check_returncode()
network, port = f"127.{random.randrange(1, 255)}.{random.randrange(255)}", random.randrange(
    20000, 30000
)
hosts = [f"{network}.{k}" for k in (1, 2, 3)]
if cluster.tarn("add", "--port", port, "--host", hosts[0]).returncode == 0:
    rig.verdict(False, "a second machine was added alone")
cluster.tarn("add", "--port", port, "--host", *hosts).check_returncode()
for k in (3, 4, 5):
    words = ["node", "--cluster", cluster.env["TARN_CLUSTER"], "--id", str(k), "--dir", f"far-{k}"]
    node = subprocess.Popen([rig.TARN, *words, "--one-user"], stderr=open(f"far-{k}.log", "w"))
    atexit.register(node.kill)
for k in (0, 1, 2):
    cluster.tarn("drain", k).check_returncode()
nodes = [node["id"] for node in json.loads(cluster.tarn("status", "--json").stdout)["nodes"]]
read = cluster.python("import tarn; print(tarn.open('a')[...].sum())")
rig.verdict(
    nodes == [3, 4, 5] and read.stdout.strip() == "4000000.0",
    f"nodes {nodes}: {read.stdout}{read.stderr}",
)
