"""`tarn down` reports success and leaves the nodes running, once their pid files have been deleted.

Promise: "`tarn down --dir DIR` returns once the nodes are gone" (docs/operate/commands.md).
What happens: somebody takes the pid files for stale and deletes them, or a cleaner of old files does. `tarn down` prints "Stopped
0 nodes" and exits with 0, while all three still serve and write. A backup or a move of the folder that follows is of a live store.
Expected: it stops them, or fails. Each node also holds a lock on its store, which would tell.
How often: always.
Cause: src/cli/local_cluster.cpp, LocalCluster::process_of, takes a missing pid file for a node that is down.
"""

# Open bug: expected to fail.

import os
import signal

from rig import Cluster, verdict

cluster = Cluster()
pids = [cluster.pid(node) for node in range(3)]
for file in cluster.dir.glob("node-*.pid"):
    file.unlink()
down = cluster.tarn("down", "--dir", cluster.dir)
serves = cluster.tarn("status").returncode == 0
if serves:
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
verdict(
    not serves or down.returncode != 0,
    f"`tarn down` exited {down.returncode} with '{(down.stdout + down.stderr)[:16]}', and the cluster {'still serves' if serves else 'is down'}",
)
