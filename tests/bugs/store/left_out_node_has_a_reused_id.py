"""A node that a restore left out does not start, before or after its ID has been given to another."""

import shutil

from _nodes import is_healthy, prepare, settle, until
from _restores import restored, values
from rig import SCRATCH, TARN, must, verdict

cluster = restored()
for node in (3, 4):
    shutil.move(cluster.dir / f"node-{node}", SCRATCH / f"old-{node}")


def start_old(node):
    file, folder = cluster.dir / "later.toml", SCRATCH / f"old-{node}"
    return cluster.start(
        TARN, "node", "--cluster", file, "--id", node, "--dir", folder, "--one-user"
    )


cluster.up()
if not start_old(3).wait(60):
    verdict(False, "node 3 was not refused")
for node in (0, 1):
    must(TARN, "add", "--replace", node, env=cluster.env)
settle(cluster)
prepare(cluster, "tarn.open('a')[...] = 3")

for start in ("first", "second"):
    old = [start_old(node) for node in (3, 4)]
    if not until(lambda: all(process.poll() is not None for process in old), 60):
        verdict(False, f"after their {start} start, the old nodes run beside the new ones")
    for process in old:
        if process.returncode == 0 or "were adopted" not in process.stderr.read():
            verdict(False, f"an old node ended with {process.returncode}")
found = values(cluster) if until(lambda: is_healthy(cluster), 60) else "nothing"
verdict(found == "[3]", f"the old nodes ended, and the cluster reads {found}")
