"""In a cluster of over 64 nodes, a loop goes round a cut link between two machines."""

from _network import Machines, told  # isort: skip

import rig

cluster = Machines(5, each=14, own_sessions=False)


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
