"""On a disk that is out of inodes, element writes go on and arrays can be removed."""

import os
import sys

if "OWN_MOUNTS" not in os.environ:
    os.execvpe(
        "unshare", ["unshare", "-rm", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"}
    )

import atexit

from _nodes import count_up, prepare
from rig import SCRATCH, Cluster, must, run, verdict

must("mount", "-t", "tmpfs", "-o", "size=400M,nr_inodes=2000", "tmpfs", SCRATCH)
atexit.register(run, "umount", "--lazy", SCRATCH)
os.chdir(SCRATCH)
cluster = Cluster(3)
prepare(cluster, "save('big', 1); tarn.create('count', (1,), 'int64')")
run("touch", *range(2000))
saved = count_up(cluster, 6000)
removed = cluster.tarn("rm", "big", limit=45)
verdict(
    removed.returncode == 0,
    f"after {saved} element writes, tarn rm exited with {removed.returncode} ({removed.stderr[:90]})",
)
