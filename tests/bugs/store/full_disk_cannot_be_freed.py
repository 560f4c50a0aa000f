"""Arrays can be removed from disks that element writes have filled."""


import os
import sys

if "OWN_MOUNTS" not in os.environ:
    os.execvpe(
        "unshare", ["unshare", "-rm", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"}
    )

import atexit

from _nodes import client, count_up, prepare, settle
from rig import SCRATCH, Cluster, must, run, undecided, verdict

must("mount", "-t", "tmpfs", "-o", "size=400M", "tmpfs", SCRATCH)
atexit.register(run, "umount", "--lazy", SCRATCH)
os.chdir(SCRATCH)
cluster = Cluster(3)
prepare(
    cluster,
    "save('big', 32); save('keep', 1); tarn.create('control', (1,)); tarn.create('count', (1,), 'int64')",
)
settle(cluster)


def fill_disk() -> None:
    run("dd", "if=/dev/zero", f"of={SCRATCH}/other", "bs=4k", "oflag=append", "conv=notrunc")


fill_disk()
if (control := cluster.tarn("rm", "control")).returncode:
    undecided(f"on a disk that has just filled: {control.stderr}")
saved = count_up(cluster, 20000)
removed = cluster.tarn("rm", "big", limit=40)
cluster.down()
up = cluster.tarn("up", "--dir", cluster.dir, limit=50)
found = client(cluster, "print(check('keep', 1))", limit=15)
verdict(
    removed.returncode == 0 and found == "whole",
    f"after {saved} element writes, tarn rm exited with {removed.returncode} ({removed.stderr[:90]}), tarn up with {up.returncode}, and a read gave: {found}",
)
