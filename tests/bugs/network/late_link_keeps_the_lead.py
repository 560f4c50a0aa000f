"""Calls go on, with no error, beside a machine whose packets are half a second late."""

from _network import Machines, told  # isort: skip

import rig

cluster = Machines(4)
groups = cluster.status()["groups"]
catalog = [
    replica["node"] for group in groups if group["id"] == "catalog" for replica in group["replicas"]
]
victim = next(k for k in range(4) if k not in catalog)


def late(round_trip: float, seconds: float) -> tuple[dict[str, float], list[str]]:
    cluster.wait_until(lambda status: any(group["leader"] == victim for group in status["groups"]))
    return cluster.measure(
        "element",
        lambda: cluster.delay(victim, round_trip),
        lambda: cluster.delay(victim, 0),
        seconds,
    )


waits, errors = late(0.2, 8)
if errors:
    rig.undecided(f"the control failed: {told(waits, errors)}")
waits, errors = late(0.5, 40)
rig.verdict(not errors and max(waits.values()) < 15, told(waits, errors))
