"""Copies of a stopped cluster are adopted with no doubt, though it last started without a node whose repair was half done."""

import re

from _nodes import client, kill, on_machines, prepare, put_back, replicas, until
from rig import TARN, must, run, undecided, verdict

DEAD, OTHERS = 4, (0, 1, 2, 3, 5, 6)
cluster = on_machines("aabbcde")
file = cluster.dir / "cluster.toml"
text = re.sub(r"(?m)^#? *repair_after_s.*\n", "", file.read_text())
file.write_text(text.replace("threads =", "repair_after_s = 2\nthreads =", 1))
cluster.up()
prepare(cluster, "tarn.create('a', (420, 64), 'int64', block=(1, 64))[...] = 0")
held = {group for group, nodes in replicas(cluster).items() if DEAD in nodes}
kill(cluster, DEAD)
prepare(cluster, "tarn.open('a')[...] = 1")
if not until(
    lambda: any(g in held and DEAD not in n for g, n in replicas(cluster).items()), 30, 0.01
):
    undecided("no replica was rebuilt")
kill(cluster, *OTHERS)
run(TARN, "up", "--dir", cluster.dir, "--only", *OTHERS, limit=6)
if cluster.tarn("status").stdout.count("wait for node") == 0:
    undecided("all replicas were rebuilt before the power failed")
cluster.down()
must("cp", "-a", cluster.dir, "copy")
put_back(cluster, "copy", *range(7))
cluster.up()
found = client(cluster, "print(np.unique(tarn.open('a')[...]))")
verdict(found == "[1]", f"the adopted array: {found}")
