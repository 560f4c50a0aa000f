"""Jumbo frames carry the data. If one machine begins to lose them, calls go on, and only its links do without."""

from _network import CALLER, Machines, address, told  # isort: skip

import re
import shutil

import rig

if not shutil.which("nft"):
    rig.undecided("it needs nft")


def jumbo_frames(cluster: Machines) -> None:
    for k in cluster.spaces:
        cluster.shell(k, "ip link set eth0 mtu 9000 gso_max_segs 1")
        cluster.shell(CALLER, f"ip link set v{k} mtu 9000")
    cluster.shell(CALLER, "ip link set eth0 mtu 9000 gso_max_segs 1")


def busiest_segment(one: int, other: int) -> int:
    """The size of packets on the connection that has delivered most."""
    listed = cluster.shell(one, f"ss -Htin state established dst {address(other)}")
    found = re.findall(r" mss:(\d+).* bytes_acked:(\d+)", listed)
    return max((int(delivered), int(segment)) for segment, delivered in found)[1]


def lose_those_into(machine: int) -> str:
    rule = "add table ip t; add chain ip t c { type filter hook input priority 0; }; add rule ip t c iif eth0 ip length gt 2000 drop"
    waits, errors = cluster.measure(
        "element fill put get lookups",
        lambda: cluster.shell(machine, f"nft '{rule}'"),
        lambda: None,
        6,
        SIZE="65536",
    )
    # TCP itself would give up after 10 s.
    if errors or max(waits.values()) >= 10:
        rig.verdict(False, f"into machine {machine}: {told(waits, errors)}")
    return told(waits, errors)


cluster = Machines(3, before=jumbo_frames)
said = [lose_those_into(CALLER), lose_those_into(2)]
sound, lossy = busiest_segment(0, 1), busiest_segment(0, 2)
rig.verdict(sound > 8000 and lossy < 1500, f"packets of {sound} and {lossy} bytes; {said}")
