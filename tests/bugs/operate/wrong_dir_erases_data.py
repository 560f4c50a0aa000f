"""Nodes that were started on empty folders by mistake erase the real data, when the mistake is put right host by host.

Promise: an acknowledged write is saved (docs/guarantees.md), and a node "refuses a folder ... that holds another node's or another
cluster's data" (docs/operate/commands.md). No disk is lost or rolled back here.
What happens: the nodes are started with the wrong --dir: from another working folder, since `tarn init` prints a relative one, or with
the data disks not mounted. They found a new, empty cluster under the same ID, and say that all is well. The operator sees no arrays, and
restarts them once. Then she finds the cause, and restarts one node at a time on its proper folder. Each takes the empty cluster's
log, whose term is higher, in place of its own. Every array is gone from all three intact disks.
Expected: a node refuses to mix the two histories, so that the arrays are there once all nodes have their folders. The control
restarts all three together.
How often: always, if the empty cluster has reached the higher term. Here that takes one restart.
Cause: src/store/server/server.cpp, bootstrap_first_groups, founds the groups again with nothing that tells this founding from
the first, so Raft takes the real log for a stale one. node::claim_folder's mark is the same for both.
"""

# Open bug: expected to fail.

import os
import time

from _lab import PYTHON, Lab, said, until
from rig import undecided, verdict


def restart(lab: Lab, *nodes: int) -> None:
    for node in nodes:
        lab.stop_node(node)
    for node in nodes:
        lab.start_node(node)
    until(lab.serves, 6)
    time.sleep(1)


def trial(*turns: tuple[int, ...]) -> str:
    lab = Lab()
    lab.must(PYTHON, "-c", "import tarn; tarn.create('results', (1000, 1000))[...] = 7")
    proper, lab.data = lab.data, lab.dir / "elsewhere"
    lab.data.mkdir()
    os.chown(lab.data, proper.stat().st_uid, proper.stat().st_gid)
    restart(lab, 0, 1, 2)
    restart(lab, 0, 1, 2)
    lab.data = proper
    for nodes in (*turns, (0, 1, 2)):
        restart(lab, *nodes)
    found = said(lab.python("import tarn; print(tarn.open('results')[...].sum())", limit=40))
    lab.stop_all()
    return found


if (control := trial()) != "7000000.0":
    undecided(f"the control gave: {control}")
found = trial((0,), (1,), (2,))
verdict(
    found == "7000000.0",
    f"with every node back on its own untouched folder, reading the array gave: {found}",
)
