"""Eighty nodes that start together behind shaped links serve, with few connections and few echoes, and run loops.

`./run bench scale network` is the same at full size.
"""

from _network import CALLER, Machines, told  # isort: skip

import rig

MACHINES, EACH = 8, 10
# A node has up to 16 neighbours and 4 other peers, on two lanes, and either end may dial.
MOST_CONNECTIONS = 40 * MACHINES * EACH


def shape(cluster: Machines) -> None:
    for machine in range(MACHINES):
        cluster.throttle(machine, 1000)


def accepted(machine: int) -> int:
    names, values = map(str.split, cluster.shell(machine, "grep Tcp: /proc/net/snmp").splitlines())
    return int(values[names.index("PassiveOpens" if machine != CALLER else "ActiveOpens")])


def timers(status: dict) -> list[str]:
    return [node["machine"] for node in status["nodes"] if "link_bytes_per_s" in node]


cluster = Machines(MACHINES, each=EACH, memory="256M", before=shape, own_sessions=False)
cluster.wait_until(lambda status: len(set(timers(status))) == MACHINES)
connections = sum(map(accepted, range(MACHINES))) - accepted(CALLER)
timing = len(timers(cluster.status()))
waits, errors = cluster.measure(
    "loop lookups", lambda: None, lambda: None, 0, SIZE="20480", BLOCKS="160"
)
rig.verdict(
    not errors and connections <= MOST_CONNECTIONS and 2 * timing <= MACHINES * EACH,
    f"{connections} connections between nodes; {timing} nodes time a link; {told(waits, errors)}",
)
