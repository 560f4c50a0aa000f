"""`tarn recover --accept-loss` can't resume a group on nodes that were added, so the one good replica is out of reach for good.

Promise: docs/operate/commands.md: "If two of a group's three disks are lost, start those nodes on empty folders and run
`tarn recover --yes --accept-loss`. The group resumes from the one that is left".
What happens: that works only if the emptied nodes were the group's first members. Here nodes 1 and 2 were replaced by 3 and 4 long
before. With those two emptied, the command says "nothing can be recovered on two replicas", however often it is run and whatever
is restarted. Node 0 has everything, and no array can ever be read again.
Expected: the array is read, as in the control, where the same is done to founders.
How often: every time.
Cause: an emptied node makes a replica only from the first map, or when a leader sends an Append (NodeHost::receive,
replication/host.cpp). There is no leader, so it has none to force and none to vote with, and nodes_to_trust (cli/recover.cpp)
counts it as silent.
"""

# Open bug: expected to fail.

from _nodes import client, kill, lose_disk, prepare, settle, start
from rig import TARN, Cluster, must, undecided, verdict


def recover(cluster: Cluster, *lost: int) -> tuple[str, str]:
    prepare(cluster, "save('a', 16)")
    settle(cluster)
    lose_disk(cluster, *lost)
    start(cluster, *lost)
    for restarts in (False, False, True):
        if restarts:
            kill(cluster, 0)
            start(cluster, 0)
        done = cluster.tarn("recover", "--yes", "--accept-loss")
        if done.returncode == 0 and "nothing to recover" not in done.stdout:
            break
        must("sleep", 3)
    return (done.stdout + done.stderr).strip(), client(cluster, "print(check('a', 16))")


control = Cluster(3)
if (found := recover(control, 1, 2))[1] != "whole":
    undecided(f"on the founders: {found}")
control.down()

cluster = Cluster(3)
for node in (1, 2):
    must(TARN, "add", "--replace", node, env=cluster.env)
said, found = recover(cluster, 3, 4)
verdict(found == "whole", f'recover said "{said[:150]}"; the array is: {found}')
