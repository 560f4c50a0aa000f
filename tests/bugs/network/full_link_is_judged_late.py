"""Beside a link of 1 Mbit/s, no call waits over 4 s.

Peers report a full link, so it is mostly set aside within 2 s, and calls wait under 3 s. But in 3 faults of 40 on an overloaded machine they waited 4 to 6.5 s.
journal/full-links.md has the causes that are known.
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
