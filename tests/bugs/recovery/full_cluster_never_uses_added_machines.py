"""Machines that are added to a full cluster relieve it, even if no two disks have all of a group's blocks."""

from _filling import add_nodes, filled
from _nodes import client, status, until
from rig import undecided, verdict


def grows(small_writes: bool) -> tuple[bool, str]:
    cluster, _ = filled(small_writes)
    add_nodes(cluster, 3, 4, 5)

    def is_shared_out() -> bool:
        now = status(cluster)
        return not now["groups_moving"] and all(node.get("bytes_held") for node in now["nodes"])

    until(is_shared_out, 45, 0.5)
    said = client(cluster, "tarn.open('small')[...] = values(1).reshape(-1, 256)\nprint('saved')")
    now = status(cluster)
    print(cluster.tarn("status").stdout)
    held = [node.get("bytes_held", 0) >> 20 for node in now["nodes"]]
    return (
        said == "saved",
        f"the six nodes hold {held} MiB, and {now['groups_splitting']} groups are splitting. A write of 1 MiB: {said}",
    )


right, saw = grows(small_writes=False)
if not right:
    undecided(f"the control failed: {saw}")
verdict(*grows(small_writes=True))
