"""Tarn alone can fill its disk so that no array can be removed again: scattered writes go on in the log when blocks are refused.

Promise: "On a full disk nodes start, serve reads and remove arrays" (docs/operate/commands.md).
What happens: arrays are saved until the disk is full and a write is refused. Scattered writes still succeed, as patches that can't be
folded, until the logs have taken the space kept for them and the reserve. `tarn rm` then fails, and in some runs so do reads. The disk
holds nothing but the cluster, so there is nothing that the operator could delete.
Expected: the scattered writes are refused in time, and the large array can be removed.
How often: every time. It needs `unshare -rm`, for a small file system of its own.
Cause: nothing refuses a patch for lack of room (blocks::Replica::write, Folder), and PosixFile::write_range gives the reserve to any frame.
"""

# Open bug: expected to fail.

import os
import sys

if "OWN_MOUNTS" not in os.environ:
    os.execvpe(
        "unshare", ["unshare", "-rm", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"}
    )

import atexit

from _nodes import client, prepare, settle
from rig import SCRATCH, Cluster, must, run, verdict

must("mount", "-t", "tmpfs", "-o", "size=400M", "tmpfs", SCRATCH)
atexit.register(run, "umount", "--lazy", SCRATCH)
os.chdir(SCRATCH)
cluster = Cluster(3)
prepare(cluster, "save('big', 64); save('keep', 1); tarn.create('hits', (1 << 26,), 'int64')")
settle(cluster)
prepare(
    cluster,
    """
try:
    for i in range(100): save(f'more-{i}', 2)
except tarn.Error: pass
""",
)
saved = client(
    cluster,
    """
import os, threading, time
hits, saved, random = tarn.open('hits'), 0, np.random.default_rng(1)
def scatter():
    global saved
    for _ in range(40):
        hits[np.unique(random.integers(0, 1 << 26, 100000))] = 1
        saved += 1
threading.Thread(target=scatter, daemon=True).start()
while (before := saved) < 40 and (time.sleep(6) or saved > before): pass
print(saved, flush=True)
os._exit(0)
""",
)
removed = cluster.tarn("rm", "big", limit=45)
found = client(cluster, "print(check('keep', 1))", limit=15)
verdict(
    removed.returncode == 0 and found == "whole",
    f"after {saved} scattered writes, tarn rm exited with {removed.returncode} ({removed.stderr[:90]}), and a read gave: {found}",
)
