"""Calls don't wait for TCP to give up a connection to a worker, when only such connections are cut."""

from _network import Machines, told  # isort: skip

import re
import shutil

import rig

if not shutil.which("nft") or not shutil.which("ss"):
    rig.undecided("it needs nft and ss")

cluster = Machines(3)


def cut_shortcuts() -> None:
    """The nodes' own connections work, so no detour closes these."""
    for _ in range(20):
        lines = cluster.shell(1, "ss -Htnp state established").splitlines()
        ends = [re.findall(r"([\d.]+):(\d+)\s", line) for line in lines if "tarn-node" not in line]
        if ends:
            break
    else:
        rig.undecided("the worker has no shortcut")
    rules = "add table ip t; add chain ip t c { type filter hook input priority 0; }"
    for (_, own_port), (host, port) in ends:
        rules += f"; add rule ip t c ip saddr {host} tcp sport {port} tcp dport {own_port} drop"
    cluster.shell(1, f"nft '{rules}'")


waits, errors = cluster.measure("loop lookups", cut_shortcuts, lambda: None, 3, SIZE="4096")
rig.verdict(not errors and max(waits.values()) < 8.5, told(waits, errors))
