"""A link between two nodes that loses only its large packets holds loops for up to half a minute at a time, and nothing goes round it.

Promise: "A cut link ... holds no call up for as long as it lasts. The target is 3 s, plus a loop's replay" (docs/guarantees.md), and "all traffic
for the peer takes the detour" (docs/internals/network.md).
What happens: between nodes 0 and 1 of four, packets of over 1,400 bytes are dropped, as where a tunnel or a switch has a smaller MTU. Loops that
took milliseconds each wait 20 to 35 s, again and again, and `tarn status` shows nothing amiss.
Expected: as in the control, where that link drops everything: a detour, and no wait of 15 s.
How often: every run.
Cause: Reachability (net/reachability.cpp) and Calls::ping judge a peer only by empty pings on the control lane. A connection that carries data and
makes no progress is closed by TCP after 10 s, but that counts for nothing: the next is dialled the same way, and stalls too. Neither node is slow,
since LinkMeter counts its best peers. It needs `nft`.
"""

# Open bug: expected to fail.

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
