"""One machine whose packets are late by half a second goes on leading its groups, and programs' calls to them fail.

Promise: "While every block has a caught-up majority, a connected program gets no error from a fault but Conflict"; "A slow machine is set
aside"; "No promise rests on a clock" (docs/guarantees.md). A leader that is set aside "hands over to a follower" (docs/internals/slow-machines.md).
What happens: the round trip to one of four machines becomes 0.5 s, as behind a full queue. Nothing is lost. Its heartbeats keep their rhythm, so
it stays the leader. It answers every call, but each answer comes after the caller has given that call up. `tarn status` says that it is set aside,
and that it leads two groups. Calls wait 30 s or more, and in about half of the runs fail with OutcomeUnknown: "group 6 needs 2 of its replicas,
but node 3 is not answering", though the other two are well.
Expected: the lead moves, or the caller waits long enough. No error, and no wait of over 15 s.
How often: every run. The control, a round trip of 0.2 s, gives no error.
Cause: kRouterCalls (store/blocks/router.hpp) has a patience of 400 ms that never grows, and Calls::ping (net/calls.cpp) throws away a pong that is
later than that, so a node that answers everything is silent for ever. The node hears its own verdict only in the reply to health::Service::report,
which goes through the same Router, or by Announce, which goes only to the catalog's replicas. So it never hands over.
"""

# Open bug: expected to fail.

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
