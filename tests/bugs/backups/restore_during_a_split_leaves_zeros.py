"""A restore is whole though the groups split, and all nodes are killed while a pack is delivered.

A node with little memory delivers the pack in several batches, and is held between two. The nodes return with more
memory, so the next try has one batch, and one of its groups has only some of its blocks.
"""

import re

from _gate import GATED, GatedCluster, holding, start_until_held, waiter
from _nodes import client, kill, prepare, replicas, start, status, until
from rig import SCRATCH, TARN, Cluster, must, undecided, verdict

backups = SCRATCH / "backups"
source = Cluster(4)
prepare(source, "tarn.create('a', (45 << 17,), 'int64', block=(8192,))[...] = values(45)")
must(TARN, "backup", backups, env=source.env)
source.down()
pack = max((f for f in backups.glob("data/*/*/*") if f.is_file()), key=lambda f: f.stat().st_size)

cluster = GatedCluster(4, "--threads", 1, "--memory", "64M")
cluster.env["TARN_WAIT"] = "200"
with holding(f"read-[4-9] {pack}"):
    restore = start_until_held(cluster, "restore", backups)
    must(TARN, "add", env=cluster.env | GATED)
    if not until(
        lambda: (now := status(cluster)).get("groups_retired") and not now["groups_splitting"], 200
    ):
        undecided("the groups did not split")
    early = min(set(range(4)) - replicas(cluster).get("catalog", set()), default=3)
    kill(cluster, *range(5))
file = cluster.dir / "cluster.toml"
file.write_text(re.sub(r'memory = ".*"', 'memory = "256M"', file.read_text()))
# Machines don't all boot at once. This one may take the order with a map from before the split.
with holding(f"open {pack}"):
    start(cluster, early, env=GATED)
    until(waiter, 6)
cluster.up()
out, err = restore.communicate()
said = client(cluster, "print(check('a', 45))")
verdict(
    restore.returncode == 0 and said == "whole",
    f"`tarn restore` said {(out + err).splitlines()[-1]!r}, and the array is {said}",
)
