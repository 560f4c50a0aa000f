"""In a cluster of over 64 nodes, one cut link between two machines holds a loop for as long as it lasts.

Promise: "A cut link ... holds no call up for as long as it lasts. The target is 3 s, plus a loop's replay" (docs/guarantees.md).
What happens: 70 nodes are on five machines. The link between machines 0 and 1 is cut. All groups serve, and `tarn status` lists detours. But a
reduction with scattered reads, which takes a fraction of a second, gives no answer until the link is mended.
Expected: as in the control, a cut between machines 0 and 3 of the same cluster: no wait of 25 s.
How often: every run.
Cause: NodeEndpoint::next_node (net/node_transport.cpp) skips each step of the grid that is silent, even if there is a detour to it. For some pairs, such as
nodes 9 and 24, both steps are on the other machine, so the request goes direct, over the cut. transmit_to doesn't tell Reachability of such a last
resort, so no detour to that node is ever sought. With that condition taken out of transmit_to, this case passes, with waits of 6 s.
"""

# Open bug: expected to fail.

from _network import Machines, told  # isort: skip

import rig

cluster = Machines(5, each=14)


def cut(a: int, b: int, seconds: float) -> tuple[dict[str, float], list[str]]:
    return cluster.measure(
        "lookups",
        lambda: cluster.cut(a, b),
        lambda: cluster.cut(a, b, lost=False),
        seconds,
        SIZE=str(160 * 128),
        BLOCKS="160",
    )


control = cut(0, 3, 28)
if control[1] or max(control[0].values()) >= 25:
    rig.undecided(f"the control failed: {told(*control)}")
waits, errors = cut(0, 1, 40)
rig.verdict(
    not errors and max(waits.values()) < 25,
    f"{told(waits, errors)}. The control waited {max(control[0].values()):.1f} s",
)
