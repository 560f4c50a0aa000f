"""Once a local cluster has grown to several machines, `tarn up` starts only this machine's nodes."""

import os
import sys

if not os.environ.get("IN_OWN_NETWORK"):
    os.execvpe(
        "unshare",
        [
            "unshare",
            "--net",
            *([] if os.geteuid() == 0 else ["--map-root-user"]),
            sys.executable,
            *sys.argv,
        ],
        os.environ | {"IN_OWN_NETWORK": "1"},
    )

import json
import shutil
import time

from rig import SCRATCH, TARN, Cluster, must, undecided, verdict

must("ip", "link", "set", "lo", "up")
cluster = Cluster(3)
if cluster.python("import tarn\ntarn.create('a', (96, 64), block=(1, 64))[...] = 5").returncode:
    undecided("no array was made")
others = cluster.start("unshare", "--net", "sleep", 300)
time.sleep(0.5)
there = ["nsenter", f"--net=/proc/{others.pid}/ns/net"]
must(
    "sh",
    "-ec",
    f"ip link add here type veth peer name there netns {others.pid}; ip addr add 10.9.0.1/24 dev here; ip link set here up",
)
must(
    *there,
    "sh",
    "-ec",
    "ip link set lo up; ip addr add 10.9.0.2/24 dev there; ip addr add 10.9.0.3/24 dev there; ip link set there up",
)

cluster.down()
file = cluster.dir / "cluster.toml"
file.write_text(
    file.read_text()
    .replace('host = "127.0.0.1"', 'host = "10.9.0.1"')
    .replace("host = '127.0.0.1'", "host = '10.9.0.1'")
)
cluster.up()  # The control.
must(TARN, "add", "--host", "10.9.0.2", "10.9.0.3", env=cluster.env)
(SCRATCH / "etc").mkdir()
for name in "cluster.toml", "node.key":
    shutil.copy(cluster.dir / name, SCRATCH / "etc")
for node in 3, 4:
    cluster.start(
        *there,
        TARN,
        "node",
        "--cluster",
        SCRATCH / "etc/cluster.toml",
        "--id",
        node,
        "--dir",
        SCRATCH / f"far-{node}",
        "--log",
        SCRATCH / f"far-{node}.log",
    )
for _ in range(70):
    time.sleep(1)
    status = json.loads(cluster.tarn("status", "--json").stdout)
    if (
        [node["state"] for node in status["nodes"]] == ["up"] * 5
        and not status["groups_moving"]
        and status["nodes"][4]["replicas"]
    ):
        break
else:
    undecided("the cluster did not finish growing")
print([sorted(one["node"] for one in group["replicas"]) for group in status["groups"]])
cluster.down()
wrote = cluster.python(
    "import tarn, numpy\ntarn.create('b', (40, 500, 500))[...] = numpy.random.rand(40, 500, 500)"
)
if wrote.returncode:
    undecided(wrote.stderr[-300:])
must(
    *there,
    "tc",
    "qdisc",
    "add",
    "dev",
    "there",
    "root",
    "tbf",
    "rate",
    "40mbit",
    "burst",
    "256kb",
    "latency",
    "50ms",
)
again = cluster.tarn("up", "--dir", cluster.dir)
strays = [node for node in (3, 4) if (cluster.dir / f"node-{node}").exists()]
verdict(
    again.returncode == 0 and not strays,
    f"it started nodes {strays} here too; tarn up exited {again.returncode}: {(again.stderr or again.stdout).replace(str(cluster.dir), 'DIR')}",
)
