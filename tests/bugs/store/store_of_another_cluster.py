"""One node that is given another cluster's `store` folder takes it, and its peers then throw away their own data for it.

Promise: a node "refuses a folder ... that holds another node's or another cluster's data" (docs/operate/commands.md), and a saved
write "survives the loss of any one machine or disk" (promise 1 of docs/guarantees.md).
What happens: `node-K/store/` is "its log and blocks", so it is what an operator backs up, restores or mounts a disk at. Node 0
gets the `store` of an older cluster's node 0. It starts, has the highest term and the longest log, and is elected. It sends its
state to nodes 1 and 2, which were sound. The other cluster's catalog takes the place of this one's,
so the array is gone from all three, also after node 0 is emptied.
Expected: node 0 refuses to start, or treats the folder as damaged. The array is whole.
How often: every time that the other cluster's logs are the longer.
Cause: claim_folder (node/identity.cpp) keeps its mark beside `store`, and marks any folder that has none. Neither the log's frames
nor the blobs' index name the cluster or the node.
"""

# Open bug: expected to fail.

import shutil

from _nodes import client, prepare, settle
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
found = client(
    cluster, "print('the last array is', tarn.names()[-1], 'and ours is:', check('ours', 6))"
)
verdict(found.endswith("is: whole"), f"with node 0 emptied again, {found}")
