"""While one of a group's three disks is full, a dead node can't be replaced, and writes fail though two nodes with room are up.

Promise: of full disks, "One of three stops nothing". "Nodes can be added, drained, replaced ... One node at a time may also fail
meanwhile" (docs/guarantees.md).
What happens: node 2 has a small `--disk`, and lacks some blocks. Node 0 dies, and `tarn add --replace 0` starts node 3. That copies
everything, but is never promoted: "node 2 has 6 blobs to copy". The command never returns, and every save fails.
Expected: node 3 takes node 0's place, and saves go to nodes 1 and 3, as in the control, where node 2 has room.
How often: every time.
Cause: Reshaper::step (store/catalog/reshaper.cpp) changes no voter until every replica that stays holds every blob.
"""

# Open bug: expected to fail.

from _nodes import client, kill, prepare, settle
from rig import TARN, Cluster, undecided, verdict


def replace_and_save(disk: str) -> tuple[int, str]:
    cluster = Cluster(3)
    kill(cluster, 2)
    small = cluster.start(
        TARN,
        "node",
        "--one-user",
        "--cluster",
        cluster.dir / "cluster.toml",
        "--id",
        2,
        "--dir",
        cluster.dir / "node-2",
        "--disk",
        disk,
        "--log",
        cluster.dir / "node-2/node.log",
    )
    settle(cluster)
    prepare(cluster, "save('a', 48)")
    kill(cluster, 0)
    replaced = cluster.tarn("add", "--replace", 0, limit=50).returncode
    saved = client(cluster, "save('b', 12); print('saved')", limit=40)
    small.kill()
    cluster.down()
    return replaced, saved


if (control := replace_and_save("1G")) != (0, "saved"):
    undecided(f"with room on node 2: {control}")
replaced, saved = replace_and_save("8M")
verdict(
    (replaced, saved) == (0, "saved"),
    f"tarn add --replace {'did not end in 50 s' if replaced == 124 else f'exited with {replaced}'}; a save then: {saved}",
)
