"""With three racks, any one can be lost while replicas move within it.

Syncs take 30 ms, which only makes the moment easier to meet.
"""

import os
import signal
import time

from _nodes import client, is_healthy, kill, prepare, start, status, until
from _racks import add_machine, in_racks, start_added, syncs_of_a_hard_disk
from rig import undecided, verdict

os.environ |= syncs_of_a_hard_disk()
cluster = in_racks("bca")
prepare(cluster, "save('rain', 8)")
USE = "tarn.open('rain')[...] = values(8)\nprint(check('rain', 8))"
added = {}


def lose_rack() -> None:
    for node in added.values():
        node.send_signal(signal.SIGKILL)
    kill(cluster, 2)


def bring_rack_back() -> None:
    start(cluster, 2)
    for node in added:
        added[node].wait()
        added[node] = start_added(cluster, node)


def has_two_votes_in_rack(group: dict) -> bool:
    voters = {r["node"] for r in group["replicas"] if r["role"] != "learner"}
    return len(voters - {0, 1}) == 2 and "crowded_in" not in group


lose_rack()
if (said := client(cluster, USE)) != "whole":
    undecided(f"the control failed: {said}")
bring_rack_back()
until(lambda: is_healthy(cluster), 30)

losses, end = 0, time.monotonic() + 60
while time.monotonic() < end and losses < 6:
    if not status(cluster)["groups_moving"]:
        if len(added) == 4:
            break
        added[3 + len(added)] = add_machine(cluster, 3 + len(added), "a")
    if not until(lambda: any(map(has_two_votes_in_rack, status(cluster)["groups"])), 12, 0):
        continue
    lose_rack()
    losses += 1
    if not until(lambda: status(cluster)["serving"], 12):
        now = status(cluster)
        stopped = {
            g["id"]: [r["node"] for r in g["replicas"]]
            for g in now["groups"]
            if g["leader"] is None
        }
        recover = cluster.tarn("recover", "--yes")
        said = client(cluster, USE, env={"TARN_WAIT": "5"})
        print(cluster.tarn("status").stdout, recover.stderr)
        verdict(
            False,
            f"without rack a (nodes {[2, *added]}) these groups have no leader: {stopped}. Crowded: {now['groups_crowded']}. "
            f"recover exited {recover.returncode}. A program: {said}",
        )
    bring_rack_back()
if not losses:
    lose_rack()
    if not until(lambda: status(cluster)["serving"], 12):
        undecided("no move was caught, and yet the cluster stopped")
verdict(True, f"every group served after each of {losses} losses of rack a during a move")
