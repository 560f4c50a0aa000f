"""`tarn recover --accept-loss` keeps an added node, and a revocation, that only that node knows of.

The catalog's last replica was down meanwhile, and its cluster.toml does not list the added node.
"""

import os
import shutil
import time

from _lab import Lab, said, until
from rig import TARN, undecided, verdict

lab = Lab(3)
bob = lab.user("bob")
bob.must("/usr/bin/python3", "-c", "import tarn; tarn.create('a', (4,))[...] = 9")
old = shutil.copytree(lab.setup, lab.dir / "old")
if lab.account:
    for path in (old, old / "node.key"):
        os.chown(path, lab.account, lab.account)
time.sleep(1)
lab.stop_node(2)
lab.must(TARN, "add", "--host", lab.host(3), "--port", lab.port)
lab.start_node(3)
if not until(lambda: lab.status()["nodes"][-1]["state"] == "up", 60):
    undecided("the new node did not join")
lab.must(TARN, "user", "revoke", "bob")
time.sleep(1)
for node in (0, 1):
    lab.stop_node(node)
for node in (0, 1):
    shutil.rmtree(lab.data / f"node-{node}")
    lab.start_node(node)
lab.setup = old
lab.start_node(2)


# Until the nodes have read their disks, and the leader is given up, the command may fail.
def has_resumed() -> bool:
    return lab.tarn("recover", "--yes", "--accept-loss").returncode == 0


if not until(has_resumed, 90):
    undecided("the cluster did not resume")
members = [node["id"] for node in lab.status()["nodes"]]
got = said(bob.python("import tarn; print(tarn.open('a')[0])"))
verdict(
    3 in members and "revoked" in got,
    f"the members are {members}, and a read with Bob's revoked key gave: {got}",
)
