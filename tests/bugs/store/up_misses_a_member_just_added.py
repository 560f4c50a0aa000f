"""`tarn up` starts a member whose addition was the catalog's last entry when the nodes stopped.

No log says that this entry is committed, so the nodes elect leaders before they know the member. Their syncs are slow
only to widen the windows.
"""

import signal
import time

from _nodes import slow_syncs, status
from rig import TARN, Cluster, must, run, undecided, verdict

cluster = Cluster(3)
cluster.down()
slow = slow_syncs()
must(TARN, "up", "--dir", cluster.dir, env=slow)
file = cluster.dir / "cluster.toml"
founders = file.read_text()
add = cluster.start(TARN, "add")
while file.read_text() == founders and add.poll() is None:
    time.sleep(0.002)
for node in range(3):
    cluster.signal(node, signal.SIGKILL)
add.kill()
add.wait()
cluster.down()
if file.read_text() == founders:
    undecided("no node was added")
file.write_text(founders)  # As if the command had been interrupted a moment earlier.
up = run(TARN, "up", "--dir", cluster.dir, env=slow)
states = {node["id"]: node["state"] for node in status(cluster)["nodes"]}
verdict(
    up.returncode == 0 and states[3] == "up", f"up exited {up.returncode}, {states} {up.stderr}"
)
