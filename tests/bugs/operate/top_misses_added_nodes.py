"""A running `tarn top` shows a node that is added."""

import atexit
import os
import pty
import re
import subprocess

from _lab import until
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
if not until(lambda: "2" in listed(drawn.read_text()), 30):
    undecided("it drew no table")
must(TARN, "add", "--dir", cluster.dir)
shown = until(lambda: "3" in listed(drawn.read_text()), 30)
verdict(shown, f"it has shown the nodes {sorted(listed(drawn.read_text()))}")
