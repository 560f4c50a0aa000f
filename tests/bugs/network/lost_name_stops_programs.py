"""When one lost machine's name no longer resolves promptly, programs and commands can't reach the machines that are well.

Promise: "A cut link ... or a lost machine holds no call up for as long as it lasts. The target is 3 s"; only "a program that starts while no node
answers fails at once" (docs/guarantees.md). cluster.toml takes host names (docs/internals/network.md).
What happens: one of four machines is off, and questions about its name go unanswered until the resolver gives up, after 10 s. That is so when
a machine answers for its own name, as with multicast DNS, or when its zone's server went with it. The other names resolve at once, and all groups serve.
About half of all new programs fail with "none of its 4 nodes answers", and the rest wait 10 to 20 s. `tarn status` says "the cluster is down".
Expected: as in the control, where the machine is off but its name resolves. Every program works, within seconds.
How often: every run.
Cause: Connector::start (net/tcp.cpp) uses Asio's async_resolve, which has one thread for a whole process. So each connection waits behind every lookup
before it, and that wait counts as its node's silence. Nodes have the same queue, and no address is remembered. A process also waits for it to exit.
"""

# Open bug: expected to fail.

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
