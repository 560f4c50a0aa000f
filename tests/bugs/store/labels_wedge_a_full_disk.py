"""On a full disk, creating and labelling arrays does not use up the log's reserve, so arrays can still be read and removed.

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

must("mount", "-t", "tmpfs", "-o", "size=200M", "tmpfs", SCRATCH)
atexit.register(run, "umount", "--lazy", SCRATCH)
os.chdir(SCRATCH)
cluster = Cluster(3)
prepare(cluster, "save('big', 8); save('keep', 1)")
settle(cluster)
run("dd", "if=/dev/zero", f"of={SCRATCH}/other", "bs=64k")
must("sleep", 1)
made = client(
    cluster,
    """
import os, threading, time
made = 0
def label():
    global made
    while made < 1000:
        tarn.create(f'run-{made}', (10,), attrs={'history': 'x' * 20000})
        made += 1
threading.Thread(target=label, daemon=True).start()
while (before := made) < 1000 and (time.sleep(2) or made > before): pass
print(made, flush=True)
os._exit(0)
""",
)
removed = cluster.tarn("rm", "big", limit=15)
found = client(cluster, "print(check('keep', 1))", limit=10)
verdict(
    removed.returncode == 0 and found == "whole",
    f"after {made} new arrays, tarn rm exited with {removed.returncode} ({removed.stderr[:90]}), and a read gave: {found}",
)
