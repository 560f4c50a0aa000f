"""If the node that is chosen for a lost node's replicas has no room, they are never rebuilt, though other nodes have plenty.

Promise: "A node that stays away or slow is replaced" after `repair_after_s`, and "A group's replicas are on three machines, also
after repair", unless no third machine is left (docs/guarantees.md).
What happens: of six nodes, node 1 has a `--disk` that its own replicas nearly fill. Node 4 dies. Two of its groups are given to node
1, which fills up, and those moves wait for ever: "node 1 has 7 blobs to copy". The groups stay on two replicas, and node 1 now has
no room for its own groups either. `tarn drain` and `tarn add --replace` hang in the same way. Four such moves stop all repair.
Expected: no group is left on the dead node, as in the control, where node 1 has room.
How often: every time.
Cause: Planner::usable and can_progress (store/catalog/planner.cpp) know only whether a node can write its log. A move is
redirected when its target is silent, and not when it refuses blobs.
"""

# Open bug: expected to fail.

from _nodes import kill, prepare, replicas, set_repair_after, settle, status, until
from rig import TARN, Cluster, undecided, verdict


def left_on_the_dead_node(spare_bytes: int) -> list[int]:
    cluster = Cluster(6)
    set_repair_after(cluster, 3)
    prepare(cluster, "save('a', 96)")
    settle(cluster)
    disk = status(cluster)["nodes"][1]["bytes_held"] + spare_bytes
    kill(cluster, 1)
    small = cluster.start(
        TARN,
        "node",
        "--one-user",
        "--cluster",
        cluster.dir / "cluster.toml",
        "--id",
        1,
        "--dir",
        cluster.dir / "node-1",
        "--disk",
        disk,
        "--log",
        cluster.dir / "node-1/node.log",
    )
    settle(cluster)
    kill(cluster, 4)
    until(lambda: not any(4 in nodes for nodes in replicas(cluster).values()), 60, 1)
    left = [group for group, nodes in replicas(cluster).items() if 4 in nodes]
    small.kill()
    cluster.down()
    return left


if control := left_on_the_dead_node(1 << 30):
    undecided(f"with room on every node, groups {control} were not repaired")
left = left_on_the_dead_node(1 << 20)
verdict(
    not left,
    f"60 s after node 4 died, with repair_after_s = 3, the groups still on two replicas are {left}",
)
