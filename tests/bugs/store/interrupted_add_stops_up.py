"""After Ctrl-C in `tarn add --replace`, `tarn up` starts the new member, so that the change goes on.

The nodes' syncs are slow only to widen the window. WHOLE=1 leaves the interruption out.
"""

import os
import signal
import time

from _nodes import slow_syncs, status
from rig import TARN, Cluster, must, run, undecided, verdict

cluster = Cluster(3)
cluster.down()
must(TARN, "up", "--dir", cluster.dir, env=slow_syncs())
add = cluster.start(TARN, "add", "--replace", 2)
if not os.environ.get("WHOLE"):
    time.sleep(0.2)
    add.send_signal(signal.SIGINT)
add.wait()
time.sleep(2)
if 3 not in [node["id"] for node in status(cluster)["nodes"]]:
    undecided("the signal came before the change")
cluster.down()
up = run(TARN, "up", "--dir", cluster.dir)
states = {node["id"]: node["state"] for node in status(cluster)["nodes"]}
verdict(
    up.returncode == 0 and states[3] == "up", f"up exited {up.returncode}, {states} {up.stderr}"
)
