"""A replacement purges no deleted array while the new node has yet to start."""

import os
import time

from _nodes import free_ports, prepare, settle, status, until
from rig import TARN, Cluster, must, undecided, verdict

cluster = Cluster(4, "--threads", 1, "--memory", "256M", "--disk", "100M")
prepare(cluster, "save('a', 42); save('b', 42, 2); save('thesis', 20, 3); tarn.remove('thesis')")
settle(cluster)


def is_kept() -> bool:
    return "thesis" in cluster.tarn("ls", "--deleted").stdout


time.sleep(4)
if not is_kept():
    undecided("it was purged before the replacement")
control, folder = os.environ.get("CONTROL"), cluster.dir / "node-4"
replace = () if control else ("--replace", 0)
must(TARN, "add", "--host", "127.0.0.1", "--port", next(free_ports()), *replace, env=cluster.env)
time.sleep(5)  # The operator copies cluster.toml to the new machine.
cluster.start(TARN, "node", "--id", 4, "--dir", folder, "--disk", "1G", "--log", f"{folder}.log")
if control:
    time.sleep(4)
    must(TARN, "drain", 0, env=cluster.env)
if not until(lambda: [n["id"] for n in status(cluster)["nodes"]] == [1, 2, 3, 4], 60, 1):
    undecided("node 0 did not leave")
verdict(is_kept(), f"node 0 has left, and the deleted array is kept: {is_kept()}")
