"""When another program fills the disk, nodes whose saved states are larger than 8 MiB can still start, read and remove.

It needs `unshare -rm`, for a small file system of its own.
"""

import os
import sys

if "OWN_MOUNTS" not in os.environ:
    os.execvpe(
        "unshare", ["unshare", "-rm", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"}
    )

import atexit

from _nodes import client, prepare, settle
from rig import SCRATCH, Cluster, must, run, verdict

must("mount", "-t", "tmpfs", "-o", "size=500M", "tmpfs", SCRATCH)
atexit.register(run, "umount", "--lazy", SCRATCH)
os.chdir(SCRATCH)
cluster = Cluster(3)
prepare(
    cluster,
    """
save('big', 8); save('keep', 1)
for k in range(12): tarn.create(f'run-{k}', (10,), attrs={'history': 'x' * 1000000})
""",
)
settle(cluster)
run("dd", "if=/dev/zero", f"of={SCRATCH}/other", "bs=64k")
# Each try takes a page of every node's log, whether it is refused or not.
tried = client(
    cluster,
    """
counter = tarn.open('run-0')
for k in range(10000):
    try: counter[0] = k
    except tarn.Error as error: assert 'full' in str(error), error
print('all')
""",
    limit=300,
)
cluster.down()
started = cluster.tarn("up", "--dir", cluster.dir, limit=30)
removed = cluster.tarn("rm", "big", limit=15)
found = client(cluster, "print(check('keep', 1))", limit=10)
verdict(
    tried == "all" and started.returncode == removed.returncode == 0 and found == "whole",
    f"writes tried: {tried}; tarn up exited with {started.returncode}, tarn rm with {removed.returncode}, and a read gave: {found}",
)
