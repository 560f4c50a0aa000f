"""On a disk that Tarn has filled, scattered writes are refused in time, so that an array can still be read and removed."""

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
