"""A step of 5 s ends though one machine after another stands still for 3.5 s, as when its host is busy."""

import signal
import time

from _long_loop import replays_under
from rig import Cluster, children, signal_each, verdict

NODES = 16
cluster = Cluster(NODES)


def pause(turn: int) -> None:
    time.sleep(0.2)
    family = [cluster.pid(turn % NODES)]
    for pid in family:
        family += children(pid)
    signal_each(family, signal.SIGSTOP)
    time.sleep(3.5)
    signal_each(family, signal.SIGCONT)


replays, causes = replays_under(cluster, NODES, pause, 120)
verdict(replays <= 10, f"it ended after {replays} replays {causes[:2]}")
