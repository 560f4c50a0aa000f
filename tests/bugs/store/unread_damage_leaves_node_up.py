"""A node whose blocks were damaged while it was down is `up` only once it has replaced them."""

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
