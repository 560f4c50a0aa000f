"""After Ctrl-C in `tarn add --replace`, `tarn up` starts the new member, so that the change goes on.

The nodes' syncs are slow only to widen the window. WHOLE=1 leaves the interruption out.
"""

import os
import signal
import time

from _nodes import slow_syncs, status, until
from rig import TARN, Cluster, must, run, undecided, verdict

cluster = Cluster(3)
cluster.down()
must(TARN, "up", "--dir", cluster.dir, env=slow_syncs())
for pause in 0.2, 0.4, 0.8, 1.6, 3.2:  # Until the command has had time to ask for the change.
    add = cluster.start(TARN, "add", "--replace", 2)
    if not os.environ.get("WHOLE"):
        time.sleep(pause)
        add.send_signal(signal.SIGINT)
    add.wait()
    time.sleep(2)
    if until(lambda: 3 in [node["id"] for node in status(cluster)["nodes"]], 10):
        break
else:
    undecided("the signal came before the change")
cluster.down()
up = run(TARN, "up", "--dir", cluster.dir)
states = {node["id"]: node["state"] for node in status(cluster)["nodes"]}
verdict(
    up.returncode == 0 and states[3] == "up", f"up exited {up.returncode}, {states} {up.stderr}"
)
