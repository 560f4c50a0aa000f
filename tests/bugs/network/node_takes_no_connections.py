"""A restarted node that can call out, but whose firewall drops new connections, catches up and serves."""

from _network import Machines, told  # isort: skip

import time

import rig

cluster = Machines(3)
FIREWALL = "add table ip t; add chain ip t c { type filter hook input priority 0; }; add rule ip t c iifname eth0 tcp flags == syn drop"
cluster.kill_node(2)
cluster.wait_until(lambda status: status["serving"])
cluster.shell(2, f"nft '{FIREWALL}'")
cluster.start_node(2)


def is_up() -> bool:
    return cluster.status(2)["nodes"][2]["state"] == "up"


waits, errors = cluster.measure("element fill", lambda: None, lambda: None, 8, SIZE="65536")
give_up = time.monotonic() + 40
while not (up := is_up()) and time.monotonic() < give_up:
    time.sleep(0.5)
rig.verdict(up and not errors, f"the node is up: {up}; {told(waits, errors)}")
