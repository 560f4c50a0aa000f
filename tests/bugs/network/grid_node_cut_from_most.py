"""In a cluster of over 64 nodes, calls soon go round the cuts between one machine and most others."""

from _network import Machines, told  # isort: skip

import rig

cluster = Machines(6, each=11, memory="256M", own_sessions=False)


def cut(lost: bool) -> None:
    for other in (0, 2, 3, 4):
        cluster.cut(1, other, lost)


waits, errors = cluster.measure(
    "element lookups", lambda: cut(True), lambda: cut(False), 30, SIZE="20480", BLOCKS="160"
)
rig.verdict(not errors and max(waits.values()) < 25, told(waits, errors))
