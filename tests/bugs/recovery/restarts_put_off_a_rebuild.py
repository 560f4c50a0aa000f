"""A lost node is never replaced while the catalog's leader changes more often than `repair_after_s`.

Promise: docs/guarantees.md, "A node that stays slow or absent, by default for 10 minutes, has its replicas rebuilt elsewhere".
What happens: with repair_after_s = 15, one of six nodes is killed, and the catalog's leader is paused for 2 s every 8 s.
After three times that setting, the dead node still has all its replicas, so its groups stay one fault from stopping.
Expected: its replicas are rebuilt, as they are with no pauses.
How often: 3 of 3 runs.
Cause (read): src/store/catalog/monitor.cpp counts from `unfit_since`, which each new leader begins again.
"""

# Open bug: expected to fail.

import signal
import time

from _nodes import kill, prepare, replicas, set_repair_after, settle, status
from rig import Cluster, undecided, verdict


def trial(pauses: bool) -> tuple[int, int]:
    cluster = Cluster(6)
    set_repair_after(cluster, 15)
    prepare(cluster, "save('a', 2)")
    settle(cluster)
    lost = max(set(range(6)) - replicas(cluster)["catalog"])

    def held() -> int:
        return sum(lost in nodes for nodes in (replicas(cluster) or {0: {lost}}).values())

    before = held()
    kill(cluster, lost)
    end = time.monotonic() + 45
    while time.monotonic() < end and held():
        time.sleep(6)
        leader = next(
            (g["leader"] for g in status(cluster)["groups"] if g["id"] == "catalog"), None
        )
        if pauses and leader is not None:
            cluster.signal(leader, signal.SIGSTOP)
            time.sleep(2)
            cluster.signal(leader, signal.SIGCONT)
    time.sleep(2)
    after = held()
    cluster.down()
    return before, after


if (control := trial(False))[1]:
    undecided(f"with no pauses, the dead node kept {control[1]} replicas")
before, after = trial(True)
verdict(
    after == 0,
    f"45 s after its death, with repair_after_s = 15, the node has {after} of its {before} replicas",
)
