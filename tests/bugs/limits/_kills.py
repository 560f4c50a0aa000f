"""Kills each node's worker in turn while a program runs."""

import os
import signal
import time

from rig import Cluster, children, undecided

NODES, BETWEEN_KILLS = 6, 1.5


def time_under_kills(
    cluster: Cluster, words: list[object], limit: float, kills: bool = True
) -> float | None:
    """The program prints a line just before its loop, and checks its own answer. Gives the loop's time, or None if it doesn't end."""
    child = cluster.start(*words)
    if not child.stdout.readline():
        undecided(f"the program did not reach its loop: {child.stderr.read()[-300:]}")
    began, count = time.monotonic(), 0
    while child.poll() is None:
        if time.monotonic() - began > limit:
            child.kill()
            return None
        time.sleep(0.05)
        if kills and time.monotonic() - began > BETWEEN_KILLS * (count + 1):
            count += 1
            for worker in children(cluster.pid(count % NODES)):
                os.kill(worker, signal.SIGKILL)
    if child.returncode:
        undecided(f"the program exited {child.returncode}: {child.stderr.read()[-300:]}")
    return time.monotonic() - began
