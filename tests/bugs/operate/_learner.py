"""Two disks are lost while node 3 is a learner in the place of a dead node 0."""

import re
import shutil
import signal
import time

from _lab import Lab, said, until
from rig import TARN, undecided, verdict


def check(is_paused: bool) -> None:
    """If node 3 is paused from before the loss until the command, it still expects its leaders."""
    lab = Lab(3)
    lab.python(
        "import tarn, numpy as np\n"
        "tarn.create('a', (48, 1 << 16), 'int64', block=(1, 1 << 16))[...] = np.random.randint(1 << 60, size=(48, 1 << 16))\n"
        "tarn.create('e', (48, 16), 'int64', block=(1, 16))"
    )
    # So that node 0 has all of that.
    lab.stop_node(0)
    lab.start_node(0)
    if not until(lab.serves, 60):
        undecided("the cluster did not settle")
    lab.stop_node(0)
    lab.python("import tarn\nfor k in range(48): tarn.open('e').fetch_add((k, 0), 1)")
    lab.must(TARN, "add", "--host", lab.host(3), "--port", lab.port, "--replace", 0)
    # Its blobs' file can't grow, so it stays a learner, as it does while it copies much data.
    lab.before = ("prlimit", f"--fsize={1 << 20}")
    lab.start_node(3)
    lab.before = ()
    if not until(lambda: lab.status()["nodes"][3].get("replicas", 0) >= 3, 60):
        undecided("no replica moved")
    time.sleep(2)
    if is_paused:
        lab.nodes[3].send_signal(signal.SIGSTOP)
    for node in 1, 2:
        lab.stop_node(node)
        shutil.rmtree(lab.data / f"node-{node}")
    for node in range(3):
        lab.start_node(node)
    count = 3 if is_paused else 4
    if not until(
        lambda: all(node.get("replicas") for node in lab.status().get("nodes", [{}])[:count]), 60
    ):
        undecided("the nodes did not start")
    lab.nodes[3].send_signal(signal.SIGCONT)
    done = lab.tarn("recover", "--yes", "--accept-loss", limit=90)
    moved = len(re.findall(r"group \d+ resumes from a replica that was being moved", done.stdout))
    lab.tarn("accept", "--all")
    read = said(lab.python("import tarn; print(tarn.open('e')[:, 0].sum())", limit=45))
    verdict(
        moved > 0 and read == str(8 * moved),
        f"node 3 had 8 writes in each of {moved} groups. Recovery exited with {done.returncode}, and left {read}",
    )
