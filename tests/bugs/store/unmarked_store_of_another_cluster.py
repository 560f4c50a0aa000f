"""Another cluster's `store` folder does no harm, also if no store has its mark, and the other nodes serve without it."""

import shutil

from _nodes import client, prepare, settle
from rig import Cluster, verdict


def stop_and_unmark(cluster):
    cluster.down()
    for mark in cluster.dir.glob("node-*/store/founding.*"):
        mark.unlink()


other = Cluster(3)
for _ in range(3):  # Each start begins a term.
    other.down()
    other.up()
prepare(other, "save('theirs', 2, seed=2)\nfor i in range(20): tarn.create(f'more-{i}', (1,))")
stop_and_unmark(other)

cluster = Cluster(3)
prepare(cluster, "save('ours', 2)")
settle(cluster)
stop_and_unmark(cluster)
shutil.rmtree(cluster.dir / "node-0/store")
shutil.copytree(other.dir / "node-0/store", cluster.dir / "node-0/store")
cluster.tarn("up", "--dir", cluster.dir, limit=10)
found = client(cluster, "print(tarn.names()[-1], check('ours', 2))", limit=10)
verdict(found == "ours whole", f"the last array, and the state of ours: {found}")
