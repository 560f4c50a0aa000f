"""Calls go round a link between two nodes that loses only large packets."""

from _network import Machines, address, told  # isort: skip

import shutil

import rig

if not shutil.which("nft"):
    rig.undecided("it needs nft")


def no_offload(cluster: Machines) -> None:
    for k in cluster.spaces:
        cluster.shell(k, "ip link set eth0 gso_max_segs 1")


cluster = Machines(4, before=no_offload)


def dropping(which: str, seconds: float) -> tuple[dict[str, float], list[str]]:
    rule = f"add table ip t; add chain ip t c {{ type filter hook input priority 0; }}; add rule ip t c ip saddr {address(0)} {which} drop"
    return cluster.measure(
        "element loop fill lookups",
        lambda: cluster.shell(1, f"nft '{rule}'"),
        lambda: cluster.shell(1, "nft delete table ip t"),
        seconds,
        SIZE="65536",
    )


waits, errors = dropping("", 20)
if errors or max(waits.values()) >= 15:
    rig.undecided(f"the control failed: {told(waits, errors)}")
cluster.wait_until(lambda status: all(node["state"] == "up" for node in status["nodes"]))
waits, errors = dropping("ip length gt 1400", 45)
rig.verdict(not errors and max(waits.values()) < 15, told(waits, errors))
