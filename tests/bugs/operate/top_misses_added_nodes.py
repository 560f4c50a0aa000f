"""A running `tarn top` does not show a node that is added.

Promise: docs/operate/monitoring.md, it redraws a table of the nodes.
"""

# Open bug: expected to fail.

import atexit
import os
import pty
import re
import subprocess
import time

from rig import SCRATCH, TARN, Cluster, must, undecided, verdict


def listed(picture):
    return set(re.findall(r"^ *(\d+) ", picture, re.MULTILINE))


cluster, drawn = Cluster(3), SCRATCH / "drawn"
screen, terminal = pty.openpty()
with drawn.open("wb") as file:
    atexit.register(subprocess.Popen(["cat"], stdin=screen, stdout=file).kill)
top = subprocess.Popen(
    [TARN, "top", "--interval", "1"], env=os.environ | cluster.env, stdout=terminal
)
atexit.register(top.kill)
time.sleep(3)
must(TARN, "add", "--dir", cluster.dir)
time.sleep(8)
if "3" not in listed(cluster.tarn("top", "--once").stdout):
    undecided("a new tarn top does not show the node")
nodes = listed(drawn.read_text())
if "2" not in nodes:
    undecided("the running one drew no table")
verdict("3" in nodes, f"the running one has shown the nodes {sorted(nodes)}")
