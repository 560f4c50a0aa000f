"""A lost node is replaced on time, even if the catalog's leader changes more often than `repair_after_s`."""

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
