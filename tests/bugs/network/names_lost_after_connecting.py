"""Connections that break are made again while no name server answers."""

from _network import Machines, Names, name, told  # isort: skip

import shutil
import time

import rig

if not shutil.which("nft"):
    rig.undecided("it needs nft")

names = Names()
cluster = Machines(3, host=name, before=names.serve)


def lose_names_and_connections() -> None:
    names.unanswered = {0, 1, 2}
    rule = "add table ip t; add chain ip t c { type filter hook input priority 0; }; add rule ip t c ip protocol tcp reject with tcp reset"
    for k in range(3):
        cluster.shell(k, f"nft '{rule}'")
    time.sleep(0.7)
    for k in range(3):
        cluster.shell(k, "nft delete table ip t")


waits, errors = cluster.measure(
    "element loop", lose_names_and_connections, names.unanswered.clear, 12
)
rig.verdict(not errors and max(waits.values()) < 11, told(waits, errors))
