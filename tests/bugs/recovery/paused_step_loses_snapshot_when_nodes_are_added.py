"""A suspended step keeps its snapshot while its groups move to added nodes."""

import time

from _nodes import free_ports, is_healthy, replicas, until
from _paused_step import OLD, read_across
from rig import SCRATCH, TARN, Cluster, must, undecided, verdict

NEW = {3, 4, 5}


def grow(cluster: Cluster) -> None:
    ports = free_ports()
    for _ in NEW:
        must(TARN, "add", "--host", "127.0.0.1", "--port", next(ports), env=cluster.env)
    for node in NEW:
        cluster.start(
            TARN,
            "node",
            "--id",
            node,
            "--dir",
            SCRATCH / str(node),
            "--log",
            SCRATCH / f"{node}.log",
        )
    if not until(lambda: NEW in replicas(cluster).values() and is_healthy(cluster), 60):
        undecided("no group moved wholly to the new nodes")


control, _ = read_across(lambda cluster: time.sleep(6))
if control != OLD:
    undecided(f"with no new nodes: {control}")
said, pause = read_across(grow)
verdict(said == OLD, f"after a pause of {pause:.0f} s, the step got: {said}")
