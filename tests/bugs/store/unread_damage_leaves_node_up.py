"""A node with a damaged block is `up` until that is read or scrubbed.

Promise: docs/operate/commands.md, a node that is `up` holds "every block that was saved before it started".
Cause: a start does not read every block, and the scrub reads 1 MiB/s.
"""

# Open bug: expected to fail.

from _nodes import prepare, settle, status
from rig import Cluster, verdict

cluster = Cluster(3)
prepare(cluster, "save('a', 32)")
settle(cluster)
cluster.down()
blobs = cluster.dir / "node-2/store/blobs.data"
damage = b"damaged!" * 512
with blobs.open("r+b") as file:
    file.seek(16 << 20)
    file.write(damage)
cluster.up()
state, left = status(cluster)["nodes"][2]["state"], blobs.read_bytes().count(damage)
verdict(state != "up" or left == 0, f"the node is {state}, and its damaged pages number {left}")
