"""`tarn up` starts a member whose addition was the catalog's last entry when the nodes stopped.

No log says that this entry is committed, so the nodes elect leaders before they know the member. Their syncs are slow
only to widen the windows.
"""

import signal
import time

from _nodes import slow_syncs, status
from rig import TARN, Cluster, must, run, undecided, verdict

slow = slow_syncs()
for flags in (), ("--while-used",):
    cluster = Cluster(3)
    cluster.down()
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
    up = run(TARN, "up", "--dir", cluster.dir, *flags, env=slow)
    if up.returncode or file.read_text() == founders:
        verdict(False, f"up {flags} exited {up.returncode}, and left node 3 out: {up.stderr}")
    if flags:  # Such nodes may have stopped by now.
        if not (cluster.dir / "node-3/node.log").exists():
            verdict(False, "up --while-used did not start node 3")
        continue
    states = {node["id"]: node["state"] for node in status(cluster)["nodes"]}
    file.write_text(founders)
    only = run(TARN, "up", "--dir", cluster.dir, "--only", 3)
    if states[3] != "up" or only.returncode:
        verdict(False, f"{states} {only.stderr}")
    cluster.down()
verdict(True, "node 3 is started")
