"""`tarn recover --accept-loss` resumes a group from its one good replica, also if the emptied nodes were not its first members."""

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
