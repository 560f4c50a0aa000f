"""Runs a program that loses one worker."""

import signal
import subprocess
import time

from rig import Cluster, children, signal_each, undecided


def run_losing(
    cluster: Cluster, words: list[object], node: int | None, after: float, limit: float, **env: str
) -> str | None:
    """The program prints a line just before its work. Gives what it prints later, or None if it doesn't end in time."""
    child = cluster.start(*words, env=env)
    if not child.stdout.readline():
        undecided(f"the program did not reach its work: {child.stderr.read()[-300:]}")
    if node is not None:
        time.sleep(after)
        signal_each(children(cluster.pid(node)), signal.SIGKILL)
    try:
        out, errors = child.communicate(timeout=limit)
    except subprocess.TimeoutExpired:
        child.kill()
        child.communicate()
        return None
    if child.returncode:
        undecided(f"the program exited {child.returncode}: {errors[-300:]}")
    return out
