"""A step is not replayed because other traffic fills a machine's link, and holds its pings up for a second."""

from _network import CALLER, Machines, address  # isort: skip

import socket
import time

import rig
from _long_loop import replays_under

MACHINES, MBIT, PACKET = 5, 20, 1400
cluster = Machines(MACHINES)
sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
sender.setsockopt(socket.SOL_SOCKET, 32, 16 << 20)  # SO_SNDBUFFORCE
for k in range(MACHINES):
    cluster.shell(CALLER, f"tc qdisc add dev v{k} root tbf rate {MBIT}mbit burst 32k limit 16m")


def fill_link(turn: int) -> None:
    time.sleep(0.6)
    for _ in range(MBIT * 125_000 // PACKET):
        sender.sendto(bytes(PACKET), (address(turn % MACHINES), 9))
    time.sleep(1)


replays, causes = replays_under(cluster, MACHINES, fill_link, 60)
rig.verdict(not replays, f"it was replayed {replays} times {causes[:2]}")
