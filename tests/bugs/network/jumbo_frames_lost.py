"""Calls go on though the machines are set up for jumbo frames and their switch is not."""

from _network import CALLER, Machines, told  # isort: skip

import rig


def jumbo_frames(cluster: Machines) -> None:
    for k in cluster.spaces:
        cluster.shell(k, "ip link set eth0 mtu 9000 gso_max_segs 1")
        cluster.shell(CALLER, f"ip link set v{k} mtu 9000")


def set_ports(mtu: int) -> None:
    for k in cluster.spaces:
        cluster.shell(CALLER, f"ip link set v{k} mtu {mtu}")


cluster = Machines(3, before=jumbo_frames)
set_ports(2000)
waits, errors = cluster.measure(
    "element fill put get lookups", lambda: None, lambda: None, 1, SIZE="65536"
)
rig.verdict(not errors, told(waits, errors))
