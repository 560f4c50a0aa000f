"""`tarn recover --accept-loss` keeps an added node, and a revocation, that a running node with its disk knows of.

Promises: "members, moves and keys survive if any node that knew of them has kept its disk" (internals/catalog.md),
"A revoked key stays revoked" (CHANGELOG.md), and "Older copies of [cluster.toml] work" (operate/commands.md).

Cause: Replica::gather_maps (catalog/replica.cpp) asks only the nodes of the new leader's own file and old map. The
command has seen the newer map, but hands it to nobody.

CURRENT=1 leaves the trigger out: the surviving node is given the cluster.toml that lists the added one.
"""

# Open bug: expected to fail.

import os
import shutil
import time

from _lab import Lab, said, until
from rig import TARN, undecided, verdict

lab = Lab(3)
bob = lab.user("bob")
bob.must("/usr/bin/python3", "-c", "import tarn; tarn.create('a', (4,))[...] = 9")
current, old = lab.setup, shutil.copytree(lab.setup, lab.dir / "old")
if lab.account:
    for path in (old, old / "node.key"):
        os.chown(path, lab.account, lab.account)
time.sleep(1)
lab.stop_node(2)
lab.must(TARN, "add", "--host", lab.host(3), "--port", lab.port)
lab.start_node(3)
if not until(lambda: lab.status()["nodes"][-1]["state"] == "up", 20):
    undecided("the new node did not join")
lab.must(TARN, "user", "revoke", "bob")
time.sleep(1)
for node in (0, 1):
    lab.stop_node(node)
for node in (0, 1):
    shutil.rmtree(lab.data / f"node-{node}")
    lab.start_node(node)
lab.setup = current if os.environ.get("CURRENT") else old
lab.start_node(2)
time.sleep(3)
lab.must(TARN, "recover", "--yes", "--accept-loss")
time.sleep(6)
members = [node["id"] for node in lab.status()["nodes"]]
got = said(bob.python("import tarn; print(tarn.open('a')[0])"))
verdict(
    3 in members and "revoked" in got,
    f"the members are {members}, and a read with Bob's revoked key gave: {got}",
)
