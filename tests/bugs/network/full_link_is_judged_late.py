"""Beside a link of 1 Mbit/s, no call waits over 4 s.

A node is set aside only on its own report, which takes 3 to 5 s to cross its full link. Calls that need it wait until then, and a loop is then replayed.
Its peers could report it sooner, as their own links are free. That has not been tried.
"""

# Open bug: expected to fail.

from _network import Machines, told  # isort: skip

import rig

cluster = Machines(5)
for node in (2, 0):
    waits, errors = cluster.measure(
        "element loop put get scatter",
        lambda: cluster.throttle(node, 1),
        lambda: cluster.throttle(node, 0),
        8,
        SIZE="65536",
    )
    if errors or max(waits.values()) > 4:
        rig.verdict(False, told(waits, errors))
    cluster.wait_until(lambda status: not any("slow" in one for one in status["nodes"]))
rig.verdict(True, told(waits, errors))
