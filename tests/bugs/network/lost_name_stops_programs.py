"""Programs and commands start at once, though questions about a lost machine's name go unanswered."""

from _network import CALLER, Machines, Names, name, probe  # isort: skip

import time
from concurrent.futures import ThreadPoolExecutor

import rig

names = Names()
cluster = Machines(4, host=name, before=names.serve)
probe()
cluster.kill_node(0)
cluster.shell(CALLER, "ip link set v0 nomaster")
cluster.wait_until(lambda status: status["serving"])


def start_one(_: int) -> str:
    began = time.monotonic()
    child = cluster.start(probe(), "element")
    first = child.stdout.readline().split()
    waited = time.monotonic() - began
    child.stdin.close()
    return (
        child.stderr.read() if len(first) != 3 else f"waited {waited:.0f} s" if waited > 8 else ""
    )


def troubles() -> list[str]:
    with ThreadPoolExecutor(12) as pool:
        return sorted(filter(None, pool.map(start_one, range(12))))


if found := troubles():
    rig.undecided(f"the control failed: {found[0]}")
names.unanswered.add(0)
found = troubles()
serves = cluster.status()["serving"]
rig.verdict(
    not found and serves,
    f"tarn status says serving: {serves}; {len(found)} of 12 programs failed or waited: {[text[-220:] for text in found[:1]]}",
)
