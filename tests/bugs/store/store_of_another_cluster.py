"""A node that is given another cluster's `store` folder does its peers no harm."""

import shutil

from _nodes import client, prepare, settle, vouch
from rig import Cluster, verdict

other = Cluster(3)
for _ in range(3):  # Each start begins a term.
    other.down()
    other.up()
prepare(
    other,
    """
save('theirs', 6, seed=2)
for i in range(0, 6 << 17, 1 << 12): tarn.open('theirs')[i] = 1
for i in range(20): tarn.create(f'more-{i}', (1,))
""",
)
other.down()

cluster = Cluster(3)
prepare(cluster, "save('ours', 6)")
settle(cluster)
cluster.down()
shutil.rmtree(cluster.dir / "node-0/store")
shutil.copytree(other.dir / "node-0/store", cluster.dir / "node-0/store")
cluster.tarn("up", "--dir", cluster.dir)

cluster.down()
shutil.rmtree(cluster.dir / "node-0")
cluster.tarn("up", "--dir", cluster.dir)
vouch(cluster)
found = client(
    cluster, "print('the last array is', tarn.names()[-1], 'and ours is:', check('ours', 6))"
)
verdict(found.endswith("is: whole"), f"with node 0 emptied again, {found}")
