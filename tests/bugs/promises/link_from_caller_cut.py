"""One cut link, between the program's machine and one node, stops the program for as long as it lasts, and then fails its calls.

Promise (D1, D2): "A cut link ... holds no call up for as long as it lasts. The target is 3 s", and "While every block has a caught-up majority, a connected
program gets no error from a fault but Conflict" (docs/guarantees.md).
What happens: the node is well and its peers reach it, so it goes on leading its groups. The program reaches the other three nodes, but has no way
round. Reads, writes and loops wait, and after 30 s fail with an error that blames the group's majority.
Expected: calls go on within seconds, through another node or another leader.
How often: every run. The control, the same cut between nodes 1 and 2, holds no call for 1 s.
Cause: only nodes take detours (src/net, "Cut links" in docs/internals/network.md). store::Client sends only straight to a group's leader, and followers
only redirect it there.
"""

# Open bug: expected to fail.

from _machines import CALLER, Machines, told  # isort: skip

import rig

cluster = Machines(4)
link = [(CALLER, 2)]


def mend() -> None:
    if not cluster.status(0)["serving"]:
        rig.undecided("a group had no majority")
    cluster.cut(link, lost=False)


waits, errors = cluster.measure(lambda: cluster.cut(link), mend, 36)
rig.verdict(not errors and max(waits.values()) < 10, told(waits, errors))
